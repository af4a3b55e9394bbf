# scripts-4: in an `ExitStack`, `fsspec.open` commits a partial file if the exit of a later context raises

Status: fixed

Found by a tester, a model, on b44e182. Promises: PY3. Also on fd9302c. The cause comes from reading.

- Trigger: an encoder that was entered after the file raises in its `__exit__`. Nested `with` blocks commit nothing.
- Harm: the exception leaves the block, but the partial file has replaced the complete one.
- Cause: `OpenFile.__exit__` calls `close()`, which reads `sys.exc_info()` (python/cowstore/_files.py). `ExitStack` passes the
  exception only as an argument of `__exit__`, after its own `except` clause has ended.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** `close()` also reads the exception from the arguments of a calling `__exit__` of fsspec.

**Test.** `test_exit_stack_commits_nothing_after_a_failed_exit` was seen to fail without the fix. The script passes.

**Cost.** One more walk of the stack for each close.

A new tester, a model, raised from a later callback of an `ExitStack` with a compressed text file, and nothing was committed.
