# scripts-14: a Python reader hides the exit of the bridge, so a lock holder continues without its lock and without an error

Status: fixed

Found by a tester, a model, on b44e182. Promises: PY9, PY11. The script passes on fd9302c. The cause comes from reading.

- Trigger: the bridge gets SIGTERM inside `with client.lock(...)`, and the next call reads an open file. The holder does not use
  `require_locks`.
- Harm: another client takes the lock, and the first overwrites its update. docs/python.md says that a lock "lasts until it is
  released or its client ends".
- Cause: `RawReader._fill_buffer` (python/cowstore/_raw.py) catches the only `BridgeError` and starts another bridge, which later
  calls use. `Lock.release` reports nothing either. On fd9302c, the read raises.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** A reader raises the `BridgeError` if that bridge held a lock. The read can then be repeated.

**Test.** `test_reader_reports_an_exit_of_the_bridge_that_released_a_lock` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, sent SIGTERM to a lock holder's bridge, and its reader raised `BridgeError`.
