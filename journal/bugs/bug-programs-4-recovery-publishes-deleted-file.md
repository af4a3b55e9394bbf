# programs-4: The recovery of a killed mount publishes unlinked files

Status: fixed

Found by a tester, a model, on 762d099. It shows on fd9302c too, and breaks M16: a removal is durable when it returns.

The spool's journal does not record an unlink. After the mount is killed, `recoverSpool` uploads each temporary file that was
open and unlinked, and creates its deleted parents again, with default modes. `failInode` and `commitDraft` skip such files.

`recovery_publishes_deleted_file.sh` showed it.

Fix: an unlinked file has no spool. `testKilledMount` failed without the fix, and passes with it. The script passes. Cost: none.
