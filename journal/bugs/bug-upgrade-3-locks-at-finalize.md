# upgrade-3: After `upgrade finalize` an exclusive lock is granted over a shared one

Status: fixed

Found by the upgrade tester, a model.

At level 1 a client grants shared locks itself, and tries to report them every 2 s. The first lock term knew of no holder to wait for. It now delays exclusive locks for 5 s while a lease from level 1 has not reported. A later report that conflicts with an exclusive lock makes the shared one lapse, and its holder is told.

Test: `TestSharedLocksFromBeforeFinalizeExcludeAtOnce`, at level 1. It fails without the fix and passes with it. The bug's script passes.

Cost: the first exclusive lock of an upgraded cluster can take 5 s.
