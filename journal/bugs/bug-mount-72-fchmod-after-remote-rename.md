# mount-72: Before `upgrade finalize`, `fchmod` does not follow another machine's rename

Status: fixed

It was a lead in a model's notes, which a developer, a model, reproduced. It breaks M20: `fchmod` gave `ENOENT`, although writes to the descriptor followed the rename.

At level 1, a change of attributes named the old path. It now looks up the inode after a failure, as a commit does, with the same limits (promises-12).

`TestRemoteRenamesAreFollowedAtEachLevel`, "by fchmod", failed without the fix, and passes with it. Cost: one lookup after a failed change at level 1.

A new tester, a model, saw `fchmod` follow a renamed file and directory at level 1 with upgraded replicas, and never change a new file at the old name; it still failed beside v0.1.0 replicas, and after a rename over another file.
