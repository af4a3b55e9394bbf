# gc-7: A user cannot repair a damaged clone with `put --force`

Status: fixed

The tester of garbage collection, a model, found it. The check of the new tree also read the base's nodes, and returned
their error.

A corrupt node of the base counts as a hole, so all new nodes below it are checked.

`TestIntactTreeIsVerifiedAgainstADamagedBase` failed without the fix. The script passes. There is no cost.
