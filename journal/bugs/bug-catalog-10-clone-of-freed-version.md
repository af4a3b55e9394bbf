# catalog-10: After a catalog restore, a freed version can be cloned or restored over an intact file

Status: fixed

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

**Second fix.** A root still passed if the servers could not confirm its loss within 5 s, as while one was down, or if the sweep was interrupted
before it. Refusing was thought to stop all clones of old files during an outage. That was wrong: any one holder can confirm that a root exists, so
only a file that nobody can read has to wait. The check now needs that confirmation, and otherwise the client retries until its timeout.

The root does not show an interrupted sweep, so from the restore until `verify` has run, a block server looks up every block of the source
(`SurveyVersions`, level 3). Doing so for ever would make each clone of an old file linear in its size. Once `verify` has reported such a version,
it is like one that lost its blocks with three disks. A rollback (`restore -r` of a past state) replaces files too, and is refused until then.

`TestFreedVersionIsNotClonedWhileAServerIsDown` and `TestVersionWithOnlyItsRootIsNotClonedAfterARestore` were seen to fail without it. A catalog that
was never restored pays nothing.

After the first fix, a new tester, a model, saw `IsAvailable` pass intact dense, sparse and cloned files within 50 ms, with each block server
paused in turn and with two stopped.

On restored catalogs, that tester saw no refusal when cloning and restoring 8 kinds of intact entries, nor in 849 clones during 95 kills and pauses of nodes; with the timeout and without a restore, `cp` beside three paused holders took 2 s.
