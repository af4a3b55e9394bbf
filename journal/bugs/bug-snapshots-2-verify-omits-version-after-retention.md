# snapshots-2: `verify` omits a snapshot's version just after its `retention` ends

Status: fixed

A model found it in the namespace's fixture, with a retention of 3 epochs and one lease that renews in each. After a snapshot, one file was replaced and one removed. `ListVersions` had both old versions
in epochs 0 to 3, `ListHeldVersions` from epoch 6 on, and neither in epochs 4 and 5.

**Cause.** As in [snapshots-1](bug-snapshots-1-verify-omits-version-after-purge.md), a version is assigned to a snapshot only once every lease has observed its retirement (R4). These versions
are not in `releaseQueue`: they wait in the change records' tasks and in `purgeQueue`, and a deleted directory's files have no task until its own has run.

**Fix.** `ListHeldVersions` scans the retired records and walks the retired directories, then the directories whose purge has begun, and then what it scanned before. A version passes through those stages in that
order, so none is missed between two pages. A scan of all versions is simpler, but would make `verify` of one file read the whole catalog.

**Test.** `TestPagesListEveryRetiredVersionOfASnapshotInEveryEpoch`, and `TestSnapshotsMatchCopies`, which now requires after each step that the two listings have every version of every snapshot.

**Cost.** While any snapshot exists, `verify` of a path reads the whole cluster's records of up to one `lease_ttl`.
