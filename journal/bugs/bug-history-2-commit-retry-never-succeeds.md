# history-2 (= library-5): After `ErrNoQuorum` or `ErrOverloaded` from an upload, `Commit` never succeeds

Status: fixed

The tester of histories, a model, found it, as did others. The failed upload discarded the buffer and kept its error,
whose class left the transaction open.

Every client keeps the blocks after these two errors, and the next flush sends them again. Without
`WithResumableWrites`, a write that itself fails stays fatal, because it has left a gap. `Commit` then finishes with
`ErrAborted` instead of a class that invites a retry.

`TestCommitCanBeRepeatedAfterAnOverloadedUpload` failed without the fix. The script passes. Cost: the buffers last until
`Abort`.
