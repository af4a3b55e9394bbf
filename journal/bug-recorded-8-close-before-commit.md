# recorded-8: `close` can succeed before its commit

Status: open

Collected from the journal by a model.
The documentation recorded this. FUSE does not say which FLUSH is a handle's last, and `/proc` does not say which handle
a descriptor belongs to. Two cases are fixed: [beside an appender](bug-mount-17-truncation-beside-appender.md), and
[beside an unrelated non-dumpable process](bug-connectors-14-unrelated-non-dumpable-process.md).

It remains beside another writable `open`, and after `munmap`, which cannot return an error. We considered counting
descriptors against handles, and did not build it: a concurrent `open` or `close` makes the count wrong, and would
publish half a file.
