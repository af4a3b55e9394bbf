# mount-71: Beside replicas of v0.1.0, a save by rename gets a false conflict

Status: closed. It needs feature level 1, at which v0.4.0 does not run. Its script is in commit 0c21937.

A developer, a model, chose this as the cost of the fix of [mount-20](bug-mount-20-save-with-backup.md). It breaks M18, and loses nothing.

At level 1, if the replica runs an earlier release or has restarted during the save, the mount cannot tell when a target that it had neither looked up nor listed got its name.
The rename gives `EBUSY` and a conflict copy, and a repeated save succeeds. No exact fix is possible, because both orders leave the same rows. The documented upgrade, nodes first, avoids the first case.

Test: `mount-71_undecidable_save_is_refused.sh` shows it, and its control passes.
