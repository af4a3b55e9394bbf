# records-5: a second range lock reverts another machine's write in a mapped page

Status: fixed

Found by a tester, a model, on 762d099, by reading. It needs no fault, and is a regression: fd9302c passes.

- Script: `second_lock_reverts_mapped_range.sh`; its control, which locks before the store, passes. Promises: L4, L5.
- Trigger: a mapped page is dirty when an exclusive lock is granted on another range of it, which another machine has changed.
- Cause: `refreshLockedHandle` (internal/mount/refresh.go) writes the mappings back after the grant and before the move to the
  newest version. `recordChangedBytes` (page_cache.go) counts every exclusively locked byte of the page as written, also those of the
  new range, which are still old. The rebase then replays them over the other machine's.

Fix: a rebase of a draft with writebacks copies only the bytes that differ from the old base. The tester proposed to record only
differing bytes. We kept the coarse ranges, because an array of small integers would reach the limit of a million ranges at 4 MiB.
`testSecondLockInMappedPage` failed without the fix, and passes with it. The script passes. Cost: such a rebase reads both versions.
