# core-9: A user's large edit of a clone never commits

Status: fixed

The tester of the core, a model, found it. The leader read the new nodes one at a time within the request, and each
resend started again.

It reads 32 leaves at once, and a verification outlives its request, so that a resend joins it. With the default
timeout, the script's 70,000 leaves commit after 77 s on a loaded 8-core VM. Reading 256 at once took 81 s, so the
modelled disks seem to be the limit. What remains: a client with a timeout of 30 s gets an unknown outcome, and a new
leader starts again. Not reading the leaves would let a user stop the reclamation of another user's family.

`TestVerificationOfALargeTreeIsConcurrentAndOutlivesItsRequest` failed without the fix. The script passes with
`TIMEOUT=0`, and still shows the bug with its own 30 s. Cost: up to 256 verifications may continue after their clients
have left.

**Second fix.** Before the commit of a write with over 512 possible new leaves, the client polls `AwaitVerification`, each request of which waits for at most
a second. The commit then finds the result. A verification that outlasts its leader fails as `NotLeader`, so the client starts it again on the new one; a first
version went on to commit, and failed the script when a loaded machine changed the leader.

`TestForeignWriteCommitsAfterAVerificationLongerThanTheTimeout` failed with an unknown outcome while the leader lacked the method. The script passes with its own
30 s, and commits after 97 s on a loaded 8-core VM. Cost: one request for each such write, and a verification of under a second is done twice. With a leader of
an earlier release, or thousands of small foreign writes in one commit, the verification still runs within the commit's request.

A new tester, a model, committed 30,000 leaves with a timeout of 10 s, once while leaders were killed and paused and
once across a restart of all block servers, but two large edits in one transaction can still fail
([review-3](bug-review-3-verification-expires-before-commit.md)).
