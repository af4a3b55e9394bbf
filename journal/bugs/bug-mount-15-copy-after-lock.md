# mount-15: A copy after a lock is cut at the previous version's size

Status: fixed

The mount tester, a model, locked a read-only descriptor and called `copy_file_range`, which uses the kernel's cached
size. The mount extended that only for writers, and does it for every inode that has grown. We first stored zero bytes
at the new size, to save the read of the last byte. The kernel ignores such a store.

`testCopyAfterLock` failed on the code without the fix, and passes with it. Its script passes. Cost: one read of the
last byte.
