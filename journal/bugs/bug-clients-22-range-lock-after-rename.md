# clients-22: Two Python clients hold one range lock after a save by rename

Status: fixed

The tester of the command line and Python, a model, found it. The waiter was granted the lock of the replaced file.

The bridge starts again if the path has another file by then, as `Client.Lock` does.

`test_range_lock_follows_a_save_by_rename` failed without the fix. The script passes. There is no cost.
