# records-6: a mapping reverts the synced write of another holder on its mount

Status: fixed

Found by a tester, a model, on 762d099, by reading. It needs no fault.

- Script: `mapping_reverts_other_holders_range.sh`; its control passes. Promises: B2, L5. Also on fd9302c.
- Trigger: two processes on one mount opened the file at different versions, so they have different kernel inodes. One has
  committed a write and still holds its range when the other's page is written back.
- Cause: `recordChangedBytes` (internal/mount/page_cache.go) counts the exclusive ranges of every holder of the file's identity as
  written, also those that were locked through another inode. The rebase replays this inode's old bytes there. See records-5.

The fix is that of [records-5](bug-records-5-second-lock-reverts-mapped-range.md).
`testMappingBesideRangeOfOtherInode` failed without the fix, and passes with it. The script passes.
