# clients-7: `client.lock(path)` excludes nobody unless its result is kept

Status: fixed

The tester of the command line and Python, a model, found it. The finalizer of the lock's handle released it.

A granted lock has no finalizer.

`test_unreferenced_lock_stays_held` failed without the fix. The script passes. There is no cost.
