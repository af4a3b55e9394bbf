# calls-3: fsspec's recursive `put` and `copy` can remove a symlink without replacing it

Status: fixed

Found by the tester of the clients' fixes, a model. It was a regression from clients-2. A destination's link was removed by a commit of its own,
so a `put` that then failed left it deleted. `copy("/d/x/*", "/d/", recursive=True)`, where the link `/d/x` leads to a directory
that has a directory `x`, replaced the link, found no further source, and raised nothing, because fsspec ignores absent sources.

The removal and the new entry are now one commit. In the caller's transaction, a failure between the two aborts it. `copy` resolves its sources before its first change.
A recursive copy as a whole is still not atomic outside a transaction.

`test_failed_put_keeps_a_symlink`, `test_refused_put_keeps_a_symlink` and `test_copy_replaces_the_symlink_that_leads_to_its_sources` were seen to fail before the fix.
Cost: a lookup for each source that a recursive `copy` names or matches. If a quota refuses a file that replaces a link, the upload is not kept as a deleted entry.
