# scripts-4: in an `ExitStack`, `fsspec.open` commits a partial file if the exit of a later context raises

Status: open

Found by a tester, a model, on b44e182. Promises: PY3. Also on fd9302c. The cause comes from reading.

- Trigger: an encoder that was entered after the file raises in its `__exit__`. Nested `with` blocks commit nothing.
- Harm: the exception leaves the block, but the partial file has replaced the complete one.
- Cause: `OpenFile.__exit__` calls `close()`, which reads `sys.exc_info()` (python/cowstore/_files.py). `ExitStack` passes the
  exception only as an argument of `__exit__`, after its own `except` clause has ended.

`test/bugs/testdata/scripts/exit_stack_commits_after_exception.sh` showed it in 3 of 3 runs, and its control passes.
No fix was attempted.
