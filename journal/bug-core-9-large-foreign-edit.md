# core-9: A user's large edit of a clone never commits

Status: fixed

The tester of the core, a model, found it. The leader read the new nodes one at a time within the request, and each
resend started again.

It reads 32 leaves at once, and a verification outlives its request, so that a resend joins it. A new leader still
starts again.

`TestVerificationOfALargeTreeIsConcurrentAndOutlivesItsRequest` failed without the fix. The script passes. Cost: up to
256 verifications may continue after their clients have left.
