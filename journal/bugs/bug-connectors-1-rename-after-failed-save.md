# connectors-1: On a full cluster, a save through `mktemp` and `mv` publishes an empty file

Status: fixed

Found by the connectors tester, a model.

The error appeared only at a `close` whose result no program saw, and the name returned to its empty version. The file's record now keeps the error. The next `fsync` returns it, and for 10 minutes so does a rename of a file that this mount created, unless the file has been rewritten. Refusing the `write` would have covered only a cluster that was full before it.

Test: `TestSavesByRename`, "a failed save is not renamed". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
