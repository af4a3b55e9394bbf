# mount-23: An unlock that follows a timeout is dropped

Status: fixed

The mount tester, a model, let a SQLite `SELECT` time out. Its unlock failed as a request that was queued behind the
timeout, and never ran. An unlock always runs.

`TestUnlocksDuringBlockServerOutage` failed on the code without the fix, and passes with it. Its script passes. Cost:
none.
