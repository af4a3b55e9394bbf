# mount-83: A mounted snapshot ignores the removal of a grant

Status: open

An independent tester, a model, found it with `mount --snapshot`, and in a working directory below `.cowstore-snapshots`. A path through the live directory is refused.

**Cause.** A snapshot's directories are loaded once and never revoked, and an open of `mount --snapshot` does not even reach the mount. No fix was attempted: it needs
a subscription to the user's key, and the invalidation of the kernel's names and pages.

**Test.** `test/bugs/testdata/remaining/mount-83_snapshot_ignores_removed_grant.sh`
