# access-5: A revoked user's merge commits seconds after the revocation

Status: fixed

Found by the access tester, a model. The combiner authorized before the fold, and its log entry checks no grant.

Checking in the entry would make releases diverge. So the combiner authorizes again just before it proposes, and `user revoke` and
`grant` return only after the batches that were already past that check.

`TestPatchThatLosesItsGrantDuringTheFoldIsRefused` fails without the fix, and the tester's script passes. Cost: a second
authorization for each patch.
