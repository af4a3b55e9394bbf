# recorded-10: A power loss could damage a rewritten Raft log page, and `init` synced no parent directories

Status: fixed

Collected from the journal by a model.

**Directories.** `init` now syncs the directory in which it creates a node's directory, the parent of `--dir`, and the parent of each
ancestor that it creates. `TestCreateClusterSyncsTheParentsOfNewDirectories` was seen to fail without the sync of the parents.
Cost: one `fsync` for each new directory. A parent that the user may not read cannot be synced, and is skipped.

**Pages.** A record shared a page with its predecessor, so a power loss that damages the whole page being written lost acknowledged
entries. A script zeroed the page of the next append on every replica, and the catalog served without a commit in 3 of 3 runs.

Each record is now padded to 4,096 bytes. Both releases skip invalid bytes between records, so the format's version stays. The
script finds the next append by the last nonzero byte, and passes unchanged because the padding is not zero. A start also wrote the
last record again, in case its `fdatasync` had failed. It now does that only if the restart marker allows for such a failure.

Counting the padding as log size would have shortened the log that a follower can catch up from by up to 20 times. Instead the
segments are recycled after every 32 MiB of padding, and their entries stay in memory.

`TestTornPageHoldsNoAcknowledgedRecord` was seen to fail without the padding, and with the unconditional rewrite;
`TestPaddedRecordsLeaveTheDiskAndStayInMemory` without the recycling.

Cost: the 8 MiB reserve of a full disk holds 2,048 writes, where it held about 40,000 small ones. The state is synced at least every
8,192 writes or so. A replica that restarts may have fewer old entries for its followers. If a container gets a new `/dev/shm`
after a failed `fdatasync`, that record is not written again, and a later power loss leaves a gap that the replica detects.
