# review-3: Two large edits of clones in one transaction end with an unknown outcome

Status: fixed

Found by a tester, a model, who reviewed the fix of core-9, of which this is a remaining case (B8). A user with a
timeout of 10 s committed edits with 20,000 and 100,000 new leaves, on modelled hard disks and without faults.
The outcome was unknown in 2 of 2 runs, after 141 and 211 s. The larger edit alone committed after 108 s.

**Cause**, from reading. The leader keeps a result for `verificationRetention`, a minute. The first file's result
expires while the client awaits the second's, so the commit verifies the first again within its request.

**Fix.** The leader keeps the result for its term, and evicts the oldest finished one when the table of 256 is full. Any fixed retention
would fail for a larger edit. `TestLongVerificationIsNotRepeatedForALateCommit` was seen to fail without the fix, and the script passes. Cost: up to 256
idle goroutines.

A new tester, a model, reran the script, and the transaction committed after 155 s.
