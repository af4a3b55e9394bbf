# records-4: a creation with O_EXCL commits after its name lock has lapsed

Status: fixed

Found by a tester, a model, on 762d099, by reading.

- Script: `lapsed_exclusive_create_succeeds.sh`; its control, in which the second file has content, passes. Promises: L7, L8. Also on fd9302c.
- Harm: two machines create one claim file with `O_EXCL`, and neither gets an error from any call.
- Cause: the commit does not require the name lock, and `rebaseAfterConflict` (internal/mount/rebase.go) merges two new files
  if either is empty. That rule is meant for `touch`, and does not test `hasExclusiveName`.

Fix: a new file with an exclusive name lock moves to another machine's file, also with appends, only if the catalog confirms that lock.
`testExclusiveCreateAfterLapse` failed without the fix, and passes with it. The script passes. Cost: one request for each such merge.
