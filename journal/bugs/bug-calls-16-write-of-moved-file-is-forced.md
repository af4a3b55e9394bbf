# calls-16: An fsspec transaction overwrites a concurrent change of a file that it has moved

Status: fixed

A reviewer, a model, suspected it, and the clients' developer, a model, reproduced it. After `mv(a, b)`, a write to `b` raised no `ConflictError` when another
client changed `a` before the commit (PY8). That change remained only in the history. After `mv(a, existing)` and `mv(existing, a)`, a write to `a` always conflicted.

**Cause.** A rename over a file allocates a version that no client can predict, so the write was forced, or required an outdated version.

**Fix.** The open sets the precondition on the source of the staged rename, by `File.RequireRenamedVersion`. `save_as` cancels it.

**Test.** Four cases of `test_moved_file_keeps_its_precondition` were seen to fail without the fix.

**Cost.** One lookup for each such open. The fix needs the current binary as the bridge.

A new tester, a model, got a conflict when another client changed the source of a move over a file, and none for two chained moves and two writes, which
conflict on fd9302c.
