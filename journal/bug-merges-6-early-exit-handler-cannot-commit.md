# merges-6: An `atexit` handler that was registered before the import cannot commit

Status: open

A tester, a model, found it on 3cf80f6. The handler's `close()` raised `BridgeError`, the program exited 0, and the file was absent (PY2, U8). If a `weakref.finalize`,
such as that of a `TemporaryDirectory`, precedes the registration, it is a regression from the fix of scripts-21: fd9302c commits. Otherwise fd9302c fails too.

**Cause.** The import registers `_close_bridges`, which therefore runs before every earlier handler.

**Test.** `test/bugs/testdata/merges/early_exit_handler_cannot_commit.sh` showed it in 2 of 2 runs, and its control passes.
