# recorded-13: Idle writers and overwritten temporary files depend on the retention

Status: fixed

Recorded by a developer, a model.

The catalog links a file that was renamed over another to its destination only until the retention ends. The mount now follows that link every minute for each open writer.
It also pins the version of a temporary file such as `NAME@` until its rename, so a conflict copy needs no retention.

Tests: `TestIdleWriterFollowsARenameBeyondTheRetention` and `TestOverwrittenTemporaryFileIsKeptWithoutRetention`. Both fail without the fixes.

With a retention under a minute, the writer still got `EBUSY` and a conflict name. A rename over a file adds a version to the source's family, so the existing index by family
finds the destination. A commit whose inode is gone now searches the next 4,096 versions of that family for its identity.
`TestCommitFollowsARenameThatNoPollHasFound` failed without this, and passes with it. The script passes.

Cost: one lookup a minute for each writable handle, and one for each commit of a temporary file.

A second reader, a model, read this change and found no fault, but ran no case of it.
