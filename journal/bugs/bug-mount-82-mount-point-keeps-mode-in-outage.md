# mount-82: In an outage, a mount point has its last known mode

Status: open

An independent tester, a model, found this remainder of the same fault in every directory.

**Cause.** A mount point must answer during an outage, so its GETATTR waits for only 1 s. The kernel's check of a search on a shared mount sends the same request as
`stat`, and a private mount's filter has the same timeout. The LOOKUP that follows waits for the catalog, and can then succeed. Other directories now wait, or fail with `EIO`.

**Test.** `test/bugs/testdata/remaining/mount-82_mount_point_keeps_mode_in_outage.sh`
