# repair-6: After a restore, a removed server that starts again stops all moves of its partitions

Status: fixed

The repair tester, a model, started a removed server after `gc resume`. It was never released, and drains did not end.

**Cause.** A release required that the former member had swept in the new era, which a removed server may not do.

**Fix.** See [repair-1](bug-repair-1-tombstones-before-restore.md). Only the members' swept cycles count.

**Test.** `TestJoiningMemberIgnoresTombstoneOfEarlierEra`, which failed without the fix, covers the rule that makes this safe;
`TestConfirmationCarriesTheMembersOwnCycle` failed without the fix. The script passes.

**Cost.** None.
