# mount-7: After a lock holder is killed, the next holders on its mount commit nothing

Status: fixed

The mount tester, a model, killed one of two SQLite connections with `synchronous=OFF`. The other read half of its
transaction, and its own later ones succeeded without a commit. The interruption belonged to the inode, and an unlock
skipped an interrupted draft silently.

Committing at the survivor's unlock would publish half a transaction. The killed holder's release therefore stores the
draft under a recovery name, and `resumeInode` moves the inode back to the committed version. A diversion is recorded on
the handles whose writes it took: they get its error, and the others continue. A handle that had only emptied the file,
as a waiter for a lock file does, repeats that.

Each of `testHolderAfterKilledHolder`, `testHolderBesideKilledHolder` and `testWaiterAfterKilledHolder` failed on the
code without the fix, and passes with it. Its script passes. Cost: a live holder's uncommitted writes share the recovery
name, and it gets `EIO`.
