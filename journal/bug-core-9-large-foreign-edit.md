# core-9: A user's large edit of a clone never commits

Status: open

The tester of the core, a model, found it. The leader read the new nodes one at a time within the request, and each
resend started again.

It reads 32 leaves at once, and a verification outlives its request, so that a resend joins it. With the default
timeout, the script's 70,000 leaves commit after 77 s on a loaded 8-core VM. Reading 256 at once took 81 s, so the
modelled disks seem to be the limit. What remains: a client with a timeout of 30 s gets an unknown outcome, and a new
leader starts again. Not reading the leaves would let a user stop the reclamation of another user's family.

`TestVerificationOfALargeTreeIsConcurrentAndOutlivesItsRequest` failed without the fix. The script passes with
`TIMEOUT=0`, and still shows the bug with its own 30 s. Cost: up to 256 verifications may continue after their clients
have left.
