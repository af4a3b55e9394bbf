# signals-2: After `sed -i~` or `mv -b`, a file's history starts again

Status: fixed

A tester, a model, found it on 983af22, at both feature levels. After three saves and `sed -i~` on a mount, `history` listed one version instead of four.
`mv -b` had the same result. It is a remainder of applications-19. A build from before the fix of promises-17 kept all four, and fd9302c fails too.

**Cause.** From reading: since that fix, the rename to `NAME~` takes the history along. Only a creation of `NAME` calls `reclaimHistory`, and a rename to `NAME` does not.

**Test.** `save_with_backup_moves_history.sh` showed it in 2 of 2 runs, and its control passes.

**Fix.** The lead, a model, undid the fix of promises-17, which is the cost. `TestRenameToBackupName` failed before that and passes now, as does the script.
