# mount-16: A log rotation detaches the file's lock and its appenders

Status: fixed

Found by the mount tester, a model.

A rename to a backup name was a copy and a removal, so that the history stayed at the old name. It is now a copy and a rename over that copy, in one commit: the history stays, and the identity moves.

Test: `TestSavesByRename`, "a rotation moves locks and appenders". It fails without the fix and passes with it. The bug's script passes.

Cost: a new backup has two equal versions.
