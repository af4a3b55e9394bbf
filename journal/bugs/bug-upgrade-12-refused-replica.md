# upgrade-12: A refused v0.1.0 replica makes a shared lock succeed beside an exclusive one

Status: fixed

Found by the upgrade tester, a model.

A v0.1.0 process answers "no such method" whatever its role, and clients took that for the cluster's feature level. The catalog client now asks that replica whether it leads, and otherwise tries another. Relying on the lease's level would not have covered `upgrade status` or block servers, which have no lease.

Test: `TestOnlyTheLeadersLackOfAMethodIsAnAnswer`. It fails without the fix and passes with it. The bug's script passes.

Cost: a second round trip for each lock request at level 1.
