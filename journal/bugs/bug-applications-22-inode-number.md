# applications-22: A file changes its inode number on the mount that created it

Status: fixed

Found by the applications tester, a model.

A new file has no identity yet, so it gets a local number, which lasted as long as the kernel's inode. The mount now keeps the number and the provenance of the last 262,144 files that it has changed, by identity. Beyond that bound, a file that is not in use gets the catalog's number.

Test: `TestStateOfAFileOutlastsItsInode`, "a new file keeps its inode number". It fails without the fix and passes with it. The bug's script passes.

Cost: an estimated 70 MiB of memory at the bound.
