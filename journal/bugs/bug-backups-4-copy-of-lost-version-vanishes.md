# backups-4: After a restore, a mount's copy of an open, lost version is stored nowhere

Status: fixed

Found by a tester, a model. It shows on fd9302c too. It breaks M8.

A program had a version open that was newer than the restored backup, and could still read all of it. `copy_file_range` to a new
file on the same mount accepted every byte, and `close` gave `ENOENT`. There was no recovery name, local copy or log record.
`cp` reported the error, but `sh -c 'cat > new'` exited 0.

**Cause**, inferred. The copy is a clone of a version that the catalog no longer has. Its bytes are not in the spool, and the mount
does not fall back to reading and uploading them.

**Test.** `copy_of_lost_version_vanishes.sh`.

**Fix.** `copy_file_range` clones only a version that the catalog still has; otherwise the kernel copies the bytes.
`TestLockFollowsRestoredVersion` failed without the fix, and passes with it. The script passes. Cost: one request for each clone. A restore between a clone and its commit
still refuses that commit, as it does any change of a lost version.
