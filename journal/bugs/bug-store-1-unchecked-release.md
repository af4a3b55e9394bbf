# store-1: A returning server's intact last copies are dropped without a CRC check

Status: fixed

The block layer tester, a model, damaged all three members and started a removed server. It was released at once, and the file was
lost.

**Cause.** The copy that the newest member made on joining counted as its CRC check for the whole generation, however old.

**Fix.** A check is valid only until the replica's target changes, which it does whenever a peer starts, stops or is added.
Recording the former members that were listed at the check would have missed one that returns from a network partition in the same
boot.

**Test.** `TestCopyMadeAtJoiningIsNoCheckForALaterRelease` failed without the fix. The script passes.

**Cost.** A peer that starts or stops during a move makes the new member read that partition once.
