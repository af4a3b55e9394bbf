# operations-8: A forced restore undoes `upgrade finalize`

Status: fixed

Found by the operations tester, a model. The survey of [operations-16](bug-operations-16-forced-restore-readmits-users.md) also
raises the level to that of the stores. `TestForcedRestoreKeepsTheLevelOfTheStores` fails without the fix, and the tester's script
passes.
