# disks-5: An active segment that is replaced by another file is not detected

Status: fixed

Found by the tester of the stores' fixes, a model, in one run. Replacing it on three servers in turn lost a file under a healthy status.

**Cause.** The check of disks-4 compared the name, not the inode, and preceded only fills. Puts and fills went to the unlinked file,
and scrubs read it through a cached descriptor.

**Fix.** Before each group of writes, the store seals a segment whose path no longer names the writer's inode. A scrub or a check
compares the cached descriptor likewise, and has the records copied. A replacement during a write is damage to one copy, which the
next scrub finds.

**Test.** The three tests in `replaced_segment_linux_test.go` each lost a block on f321e47, which lacks the fix. The tester left no
script, and the case was not repeated on real processes.

**Cost.** One `stat` and one `fstat` for each synced group of writes; not measured.
