# snapshots-1: `verify` omits a snapshot's version just after a `purge`

Status: open

With `lease_ttl=5s`: `put` of `/q/shot/data`, `snapshot create /q/shot v1`, `rm -r /q/shot`, `purge /q`, and then `verify /q` once a second. The first two runs printed
"Checked 0 versions and 0 blocks: no damage", and the later ones checked the version. With all three copies corrupt, `verify --data` exits 0 in that interval.

**Cause,** from the code. `ListVersions` stops listing a version when it is retired. `ListHeldVersions` starts when it is assigned to a snapshot, which waits until every lease has observed the
retirement (R4), so for up to `lease_ttl`. `verify --lost` of `/` and `verify --start` scan the versions' roots instead, and have no such gap.

Not attempted. `ListHeldVersions` could also scan `releaseQueue` and search a holder for each retired version. Whether the end of `retention` has the same gap was not tested.

There is no script: the interval ends by itself.
