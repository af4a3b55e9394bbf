# access-13: A quota refuses a commit that lowers its sum, if it uses an inode path

Status: fixed

The tester of access control, a model, found it. The quota's initial usage is measured when the inode path is resolved,
after an earlier rename has lowered it.

Measuring earlier would change the effect of a log entry. But both releases measure the quotas of a source that is an inode path before
the rename, so the leader now proposes the source as a path from the root's inode, if a later operation has an inode path.
`TestCommitThatLowersAQuotaPassesWithAnInodePath` was seen to fail without that, and the tester's script passes. Cost: such a rename's
refusal for a missing grant names the source as `inode:1/...`.

What remains: a quota strictly below a directory that the commit removes or renames, and then recreates by an inode path. No logged
operation measures those, so that needs a feature level. The commit is refused and loses nothing; two commits, or absolute paths, pass.

A new tester, a model, ran 500 random transactions of a user's renames, each with and without a later inode path: error
classes and trees were equal; the remaining case still shows.

**Second look,** without code. An operation that the leader inserted to measure those quotas would add an entry to the logged result, so `Resolve` would return entries that do not
match the client's operations. Proposing the inode path as an absolute one would write to the wrong place after a concurrent rename. Both are worse than the refusal.

**Fix.** At feature level 3, a commit with an inode path measures the quotas at and below each removed path and each source of a rename before that operation
(`TestCommitThatEmptiesAQuotaFromAbovePassesWithAnInodePath`). The leader converts sources only below that level.
