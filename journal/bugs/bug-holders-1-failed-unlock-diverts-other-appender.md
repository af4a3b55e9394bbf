# holders-1: A failed unlock diverts the later appends of another process

Status: fixed

Found by a tester, a model, on bf98fab. It is a regression of [mount-50](bug-mount-50-append-after-failed-unlock.md), and breaks M17 and M3.

An appender's unlock times out while another process on its mount has the log open, with no lock and no uncommitted write.
`releaseRange` diverts the whole inode. The other process's next append, 6 s after the outage, succeeds and goes to the recovery name.
Its `fsync`, `flock` and `close` give `EIO`.

`failed_unlock_diverts_other_appender.sh` showed it in 2 of 2 runs. Its control passed, and so did fd9302c.

We removed that diversion, so mount-50 is open again. `TestFailedUnlockDivertsNoAppend` failed before, and passes now, as does the script.

The tester repeated its script on 3673ad7, where it passed.
