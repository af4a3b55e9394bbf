# upgrade-2: `upgrade finalize` moves a running mount to its former root

Status: fixed

Found by the upgrade tester, a model.

At level 1 the mount follows its root's path. At level 2 it switched to the inode that the root had at the start. It now looks the root up again when it learns of level 2.

Working and open directories switched in the same way, and at level 1 they acted on whichever directory had taken their path. Binding them to that directory at the transition would have made
the wrong answer permanent. Instead, each lookup and listing at level 1 first checks that the directory still has its path, and fails with `ESTALE` otherwise.

Test: `TestFinalizeKeepsTheRootDirectory`, and `TestEachCallResolvesCurrentNames`, "a replaced open directory", at level 1. It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: at level 1, two catalog lookups for each component of a path.
