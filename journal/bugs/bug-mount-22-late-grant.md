# mount-22: A lock request that timed out takes the lock later

Status: fixed

The mount tester, a model, ran `flock -n` while a new leader waited for reports. The watchdog answered `EIO`, and the
handler took the lock after the process had exited. The watchdog's answer cancels the request. A handler reserves its
reply before it keeps a grant, and otherwise restores the holder's previous ranges, as it also does after a failed
refresh. Later requests of that holder wait for it.

`TestTimedOutLockRequestTakesNoLock` failed on the code without the fix, and passes with it. Its script passes. Cost:
none.
