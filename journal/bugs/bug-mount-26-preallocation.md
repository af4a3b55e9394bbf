# mount-26: Preallocation stops the commits of appends

Status: fixed

The mount tester, a model, called `fallocate` with `FALLOC_FL_KEEP_SIZE` on a log. That marked the handle dirty, so the
timer skipped the draft. An `fallocate` that changes nothing returns at once.

`testPreallocationBeforeAppend` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
