# records-1: an open after an interrupted one gets an old version

Status: fixed

Found by a tester, a model, on 762d099, as one stale read in a record of three mounts under faults. The cause comes from reading.

- Script: `open_after_interrupted_open_is_stale.sh`, 2 of 2 runs; its control passes. Promises: B1, M1. Also on fd9302c.
- Trigger: the watchdog answers an `OPEN`, after a signal or a timeout, and its handler then finds that the open belongs on another
  inode, because the file has a reader or a newer version.
- Cause: the handler reserves a handle for the kernel's repetition (`expectRetry` in internal/mount/retry.go), which never comes.
  `serveName` undoes only a late success, not a late `ESTALE`. For `retryTimeout`, the thread's next lookup and open of that name
  take the reserved handle without asking the catalog.

Fix: an `OPEN` that the watchdog has answered reserves nothing. A failed or interrupted lookup of the repetition had the same
effect, and now ends the reservation too.
`TestOpenThatIsNotRepeatedReservesNoVersion` failed without the fix, and passes with it. The script passes. Cost: none.
