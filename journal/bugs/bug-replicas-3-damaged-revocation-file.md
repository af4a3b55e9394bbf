# replicas-3: One flipped bit in a block server's `REVOCATIONS` removes a user's grants at every change of leader

Status: fixed

Found by the replicas tester, a model, in the fix of [operations-16](bug-operations-16-forced-restore-readmits-users.md), which
made that file cumulative and let a restored catalog adopt it.

The file now has a checksum, and a damaged one is replaced. The leader also ignores removed servers, and restrictions that do not
predate its era.

`TestNoFlippedBitChangesTheSavedRevocations` fails without the fix, and the script passes. Cost: a second file for the checksum.
