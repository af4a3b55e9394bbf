# snapshots-1: `verify` omits a snapshot's version just after a `purge`

Status: fixed

With `lease_ttl=5s`: `put` of `/q/shot/data`, `snapshot create /q/shot v1`, `rm -r /q/shot`, `purge /q`, and then `verify /q` once a second. The first two runs printed
"Checked 0 versions and 0 blocks: no damage", and the later ones checked the version. With all three copies corrupt, `verify --data` exits 0 in that interval.

**Cause,** from the code. `ListVersions` stops listing a version when it is retired. `ListHeldVersions` started when it is assigned to a snapshot, which waits until every lease has observed the
retirement (R4), so for up to `lease_ttl`. `verify --lost` of `/` and `verify --start` scan the versions' roots instead, and have no such gap.

**Fix.** `ListHeldVersions` first scans `releaseQueue`, and searches a holder for each retired version there, and for each whose search is unfinished. The queue comes first because versions move from it
to `heldVersions` between pages. `TestPurgedVersionsOfASnapshotAreListedInEveryEpoch` fails without that scan. The end of `retention` has a gap too: [snapshots-2](bug-snapshots-2-verify-omits-version-after-retention.md).
