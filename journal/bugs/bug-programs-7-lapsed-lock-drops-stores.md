# programs-7: After a lock has lapsed, stores through a mapping vanish without an error

Status: fixed

Found by a tester, a model, on 762d099. It shows on fd9302c too, and breaks L7 and M4.

A holder stores through a mapping, and its mount is suspended beyond `lease_ttl`. `changeDraft` refuses the writeback before it
creates a draft, so no handle is dirty. The unlock, `munmap` and `close` all succeed, and there is no conflict name and no local
copy. Only `msync` or `fsync` reports an error. If the holder has also called `write`, it gets `EIO`, but the conflict copy
lacks the stores.

`lapsed_lock_drops_stores.sh` showed it in 3 of 3 runs.

This is [records-7](bug-records-7-lapsed-lock-drops-mapped-stores.md), which has the fix and its test. The script passes.
