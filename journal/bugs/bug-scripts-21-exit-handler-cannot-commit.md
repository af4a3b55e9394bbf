# scripts-21: An `atexit` handler that was registered before the first call cannot commit

Status: fixed

The tester of scripts, a model, found it. The file was not stored.

**Cause.** The exit handler of `weakref` ran first, and stopped the bridge.

**Fix.** The import of the package registers that handler. One from before the import can still run too late.

**Test.** `test_exit_handler_that_precedes_the_client_commits` was seen to fail without the fix.

**Cost.** None.

A new tester, a model, saw a handler commit that was registered after the import, and found merges-6 with one that was registered before it.
