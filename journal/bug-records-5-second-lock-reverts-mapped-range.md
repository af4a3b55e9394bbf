# records-5: a second range lock reverts another machine's write in a mapped page

Status: open

Found by a tester, a model, on 762d099, by reading. It needs no fault, and is a regression: fd9302c passes.

- Script: `second_lock_reverts_mapped_range.sh`; its control, which locks before the store, passes. Promises: L4, L5.
- Trigger: a mapped page is dirty when an exclusive lock is granted on another range of it, which another machine has changed.
- Cause: `refreshLockedHandle` (internal/mount/refresh.go) writes the mappings back after the grant and before the move to the
  newest version. `recordChangedBytes` (page_cache.go) counts every exclusively locked byte of the page as written, also those of the
  new range, which are still old. The rebase then replays them over the other machine's.
