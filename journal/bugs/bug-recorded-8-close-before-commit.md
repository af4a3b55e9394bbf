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

A mapping has a probe too: the mount drops its first page from the page cache and reads one byte with `process_vm_readv`, and the READ of that
page fault names the mapping's handle. `testCloseBesideMapping` failed without that, and passes with it, as does the script with a mapping.
Cost: up to four such page faults for each mapping, at a `close` with uncommitted writes beside another writable handle.

What remains: beside a process that the mount may not trace, the commit follows `close`, so a refusal is only logged. So it does beside a mapping that
starts beyond the end of the file, or over 16 in one process. A tester, a model, saw the probe miss in 25 of 100 closes while the mapper kept reading that page.
The work is kept under a conflict name or in a local copy.
No fix is possible without tracing: the `close` looks like that of a duplicate, which must not commit (M4). Nor is one for `munmap`,
whose RELEASE has no result. The script now has a non-dumpable writer on a mount without root.

A new tester, a model, got `EDQUOT` from all 42 last `close` calls beside seven kinds of idle descriptor without root, but found that the check for a conflict misreports a removed grant (quotas-5).

A new tester, a model, closed beside ten kinds of mapping and saw no early commit or deadlock, but beside a thread that kept reading the first mapped page, another mount read the old version after 25 of 100 closes.
