# catalog-10: After a catalog restore, a freed version can be cloned or restored over an intact file

Status: open

A model suspected it, and the catalog's developer, a model, reproduced it on real processes. A file was deleted and swept after a downloaded
backup, which was then restored. `clone --force` and `restore` of that version succeeded, and left an unreadable file. The intact version that
they replace is purged after `retention`. `verify`, step 5 of a restore, names the freed versions beforehand.

**Cause.** Both copy a root and read no block. R6 assumes that the blocks of every version in the catalog are protected, which only holds for
the newest scheduled backup. `Reader.IsAvailable`, which guards a mount's clones, also passed a file of over 256 blocks, because a sweep
damages no partition.

**Fix.** In a restored catalog, the leader simulates a commit that clones or restores files, and looks up each root block of an earlier era
in a server's index. It refuses the commit if that block is gone. `IsAvailable` looks up the root too.
`TestVersionFreedAfterTheBackupIsNeitherClonedNorRestored` and `TestLongFileWhoseBlocksWereFreedIsNotAvailable` were seen to fail without that.

Cost, not measured: after a restore or `trust-disk`, the leader executes such commits twice, and each old file needs a request to a block server.
`IsAvailable` makes one more request for a long file.

A new tester, a model, paused all three holders of a root: a mount's `cp` of a long file then took 35 s instead of 0.07 s. The client's
lookup now has a timeout of 2 s, and `TestUnresponsiveServersDelayTheRootQueryOnlyUntilItsTimeout` was seen to fail without it. The leader's 5 s
remain, so in that state, after a restore, `clone --timeout 2s` exits 6. A lower limit would pass more freed versions when servers are slow.

**What remains.** A root passes if the servers cannot confirm its loss within 5 s, as while one is down (recorded-23), or if the sweep was
interrupted before it. Refusing then would stop all clones of old files during an outage. `clone -r` and `restore -r` of a directory are not
checked; they replace no file.

**Test.** `test/bugs/testdata/remaining/catalog-10_freed_version_is_cloned_during_outage.sh`

After this fix, a new tester, a model, saw `IsAvailable` pass intact dense, sparse and cloned files within 50 ms, with each block server
paused in turn and with two stopped.

On restored catalogs, that tester saw no refusal when cloning and restoring 8 kinds of intact entries, nor in 849 clones during 95 kills and pauses of nodes; with the timeout and without a restore, `cp` beside three paused holders took 2 s.
