# writes-10: A killed process corrupts an SQLite database in WAL mode

Status: fixed

The tester of the fixes, a model, found this regression from [mount-7](bug-mount-7-killed-holder.md). A partial
checkpoint writes the database under a shared lock and without `fsync`, and tells the other connections through shared
memory. The release of the killed process's lock took those pages back.

Reverting is safe only if no survivor can have read the writes: they are within exclusive ranges, or the mount has no
other holder. Otherwise they stay visible and unpublished, until a surviving holder commits them. SQLite's own files are
also covered by [writes-11](bug-writes-11-kill-diverts-wal.md).

Each of `testKilledWriterBesideSharedLock` and `testKillAfterPartialCheckpoint` failed on the code without the fix, and
passes with it. The deterministic script passes, and the random one did in 3 of 3 runs. Cost: such a survivor publishes
the killed holder's writes, as on a local disk.
