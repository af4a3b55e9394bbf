# signals-1: Before `upgrade finalize`, creating `NAME` fails another mount's writer of `NAME~`

Status: fixed

A tester, a model, found it on 983af22 (M17, U8). At feature level 1, one mount renamed `log` to `log~`, a second opened `log~` to append, and the first
created `log`. The only writer of `log~` then got `EBUSY`, and its data went to a conflict name. A writer without `O_APPEND` failed too.
It is a regression: fd9302c passes at level 1. Level 2 is not affected.

**Cause.** From reading: since the fix of promises-17, `reclaimHistory` replaces `NAME~` at that creation, and checks only for writers on its own mount.
Level 1 stores no successor that a remote writer could follow.

**Test.** `creation_fails_writer_of_backup.sh` showed it in 2 of 2 runs, and its control passes.

**Fix.** The lead, a model, undid the fix of promises-17, which is the cost. `TestRenameToBackupName` failed before that and passes now, as does the script.
