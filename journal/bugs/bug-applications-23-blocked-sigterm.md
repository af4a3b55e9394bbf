# applications-23: A blocked SIGTERM fails a save

Status: fixed

The applications tester, a model, blocked SIGTERM around a slow `close`. The watchdog tested the pending signals without
the thread's mask, and subtracts `SigBlk`.

`TestBlockedSignalDoesNotTerminate` failed on the code without the fix, and passes with it. Its script passes. Cost:
none.
