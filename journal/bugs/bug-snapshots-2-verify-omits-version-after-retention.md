# snapshots-2: `verify` omits a snapshot's version just after its `retention` ends

Status: open

A model found it in the namespace's fixture, with a retention of 3 epochs and one lease that renews in each. After a snapshot, one file was replaced and one removed. `ListVersions` had both old versions
in epochs 0 to 3, `ListHeldVersions` from epoch 6 on, and neither in epochs 4 and 5.

**Cause.** As in [snapshots-1](bug-snapshots-1-verify-omits-version-after-purge.md), a version is assigned to a snapshot only once every lease has observed its retirement (R4). These versions
are not in `releaseQueue`: they wait in the change records' tasks and in `purgeQueue`, and a deleted directory's files have no task until its own has run.

**Not attempted.** `ListHeldVersions` could scan the retired records and walk the retired directories. A scan of all versions is simpler, but would make `verify` of one file read the whole catalog.

There is no script: the interval ends by itself.
