# recorded-13: Idle writers and overwritten temporary files depend on the retention

Status: open

Recorded by a developer, a model.

The catalog links a file that was renamed over another to its destination only until the retention ends. The mount now follows that link every minute for each open writer.
It also pins the version of a temporary file such as `NAME@` until its rename, so a conflict copy needs no retention.

Tests: `TestIdleWriterFollowsARenameBeyondTheRetention` and `TestOverwrittenTemporaryFileIsKeptWithoutRetention`. Both fail without the fixes.

What remains: with a retention under a minute, or a mount that is out of contact for the whole retention, the writer still gets `EBUSY` and a conflict name. Nothing is lost.
A full fix needs an index by identity in the catalog, which we did not attempt.

Cost: one lookup a minute for each writable handle, and one for each commit of a temporary file.
