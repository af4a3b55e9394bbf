# recorded-8: `close` can succeed before its commit

Status: open

Collected from the journal by a model.
The documentation recorded this. FUSE does not say which FLUSH is a handle's last, and `/proc` does not say which handle
a descriptor belongs to. Two cases are fixed: [beside an appender](bug-mount-17-truncation-beside-appender.md), and
[beside an unrelated non-dumpable process](bug-connectors-14-unrelated-non-dumpable-process.md).

The search for holders now skips descriptors with another access mode, which no call can change. Beside one with the
same mode, `close` asks the catalog, and reports a conflict that exists already. All four cases of
`testCloseBesideIdleWriter` failed without these changes, and pass with them. The original script passes. Cost: one
request for each such `close`; that of a duplicate can report the conflict too.

What remains, beside a descriptor with the same mode: the commit follows `close`, so another refusal, such as a quota's,
is only logged. So is a conflict of a file that is used with locks, and any error after `munmap`, which cannot return one.
The work is kept under a conflict name or in a local copy. We considered counting
descriptors against handles, and did not build it: a concurrent `open` or `close` makes the count wrong, and would
publish half a file.
