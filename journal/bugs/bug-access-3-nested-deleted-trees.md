# access-3: Deleted entries escape the path limits, which breaks `verify`

Status: fixed

Found by the access tester, a model. Renames do not measure deleted entries, so a user nested them until a page token exceeded the
message limit.

Measuring them would change the effect of a log entry, and would refuse to move a tree for hours after its deep paths were
deleted. Instead the walk omits deleted entries below depth 4,096, which is 16 times the depth that a request can name. GC does
not use the walk.

`TestWalkOfNestedDeletedDirectoriesHasBoundedPaths` fails without the fix, and the tester's script passes. Cost: `verify` and `du`
omit those entries.
