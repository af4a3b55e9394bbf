# logs-1: `chown` of a current restart marker hides an old catalog disk

Status: fixed

Found by a tester, a model, on 029ca6e, in 3 of 3 runs. The control and fd9302c pass: it is a regression of 2acc3d3, a fix of recorded-7.

- Script: `marker_chmod_hides_old_disk.sh`. Promise: C13.
- Harm: two of three replicas get old disks without a reboot. Their markers would reject those disks, but after a `chown -R` of
  `marker_directory` the catalog serves without an acknowledged commit that no witness had stored.
- Cause, from reading: `eraseRestoredMarker` (internal/catalog/consensus/raftlog/marker.go) erases a marker whose change time differs from its
  modification time, also one that rejects the log. The log is then `Unverified`, which counts as intact, instead of `Stale`.

Such a marker now loses only its power to accept a log: one that rejects the log stays, and so does the progress row.
`TestMarkerWithChangedTimesStillRejectsAnOldDisk` was seen to fail without the fix, and the script passes. There is no cost.

A new tester, a model, reran the script, also with `touch`, and with `chmod` and `chown` around a further restart: the
catalog waited each time.
