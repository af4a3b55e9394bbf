# repair-1: A drain after `gc resume` drops the last copies of a verified file

Status: fixed

The repair tester, a model, restored a backup with a file that two members had swept, and drained the third during the full pass.
Blocks were lost.

**Cause.** The joining member omitted the keys that were dead on a peer by a sweep from before the restore, but adopted another
peer's sweep state from after it. It then confirmed the release.

**Fix.** A sync ignores the tombstones of a peer whose sweep is of an earlier era than the state that the replica has or adopts,
and starts again if the local era changes meanwhile. A confirmation therefore depends only on the member's own swept cycle.

**Test.** `TestJoiningMemberIgnoresTombstoneOfEarlierEra` failed without the fix. Its first form, which replaced a disk instead of
draining, passed without the fix. The script passes.

**Cost.** None.
