# merges-6: An `atexit` handler that was registered before the import cannot commit

Status: fixed

A tester, a model, found it on 3cf80f6. The handler's `close()` raised `BridgeError`, the program exited 0, and the file was absent (PY2, U8). If a `weakref.finalize`,
such as that of a `TemporaryDirectory`, precedes the registration, it is a regression from the fix of scripts-21: fd9302c commits. Otherwise fd9302c fails too.

**Cause.** The import registers `_close_bridges`, which therefore runs before every earlier handler.

**Test.** A script showed it in 2 of 2 runs, and its control passes.

**Fix.** The exit handler of `weakref` stops the bridges again, and the import makes sure that it is registered.

**Test.** `test_exit_handler_that_precedes_the_client_commits` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, saw handlers from before the import commit through a new client; a `weakref.finalize` callback failed to close a file at exit in 1 of 2 runs
after calls from threads, as it does on fd9302c.
