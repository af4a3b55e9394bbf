# mount-18: A range lock after `O_TRUNC` removes a later save that keeps its modification time

Status: fixed

The mount tester, a model, saved by `cp -p` between another mount's `O_TRUNC` and its lock. The two were ordered by the
modification time, which programs set. An `open` has the current version, so every other one is later, and no clock is
needed. An `ftruncate` is compared with the catalog's commit time.

`testTruncationBeforeOlderModifiedTime` failed on the code without the fix, and passes with it. Its script passes. Cost:
none.
