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

We did not count descriptors against handles: a concurrent `open` or `close` makes the count wrong, and would publish half a
file. Instead the mount takes a duplicate of each candidate with `pidfd_getfd` and closes it, and that FLUSH names its handle.
`testCloseBesideSameAccessMode` failed without that, and passes with it, as does the script with a quota. Cost: two more
requests for each such descriptor at a `close` with uncommitted writes.

What remains: beside a writable mapping, or a descriptor of a process that the mount may not trace, the commit follows `close`,
so a refusal is only logged. So is any error after `munmap`, which cannot return one. The work is kept under a conflict name or in
a local copy. No fix is possible for these: nothing shows which handle such a holder has, so the `close` looks like that of a
duplicate, which must not commit (M4). The script now has a mapping.

A new tester, a model, got `EDQUOT` from all 42 last `close` calls beside seven kinds of idle descriptor without root, but found that the check for a conflict misreports a removed grant (quotas-5).
