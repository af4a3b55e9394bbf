# records-7: stores through a mapping vanish after a lock has lapsed

Status: fixed

Found by a tester, a model, on 762d099, by reading.

- Script: `lapsed_lock_drops_mapped_stores.sh`; its control, with `pwrite`, passes. Promises: L4, L7. Also on fd9302c.
- Trigger: the lease ends, as on a suspended workstation, while a holder has dirty pages and no draft.
- Harm: unlock, `munmap` and `close` succeed, and neither the file nor a conflict name nor a local copy has the data.
- Cause: `changeDraft` (internal/mount/io.go) refuses the writeback with `ErrLockLost`, and diverts only an existing draft. The kernel
  drops the page, and `publishBeforeRelease` finds neither a draft nor a failed handle.

Fix: a writeback after a lapse is stored, in a draft that goes to a conflict name. The unlock then fails.
`testStoresAfterLapse` failed without the fix, and passes with it. The script passes. Cost: none.
