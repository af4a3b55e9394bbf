# recovery-11: After a restore, a commit in flight can never be resolved

Status: fixed

The tester of recovery, a model, found it. A lease that the restore had skipped looked like one whose results were
dropped.

The restore point is not stored, but lease numbers keep their remainder across eras. A missing lease whose remainder is
not below that of the next known lease was skipped, and the leader answers `ErrAborted` for it, after the log entry and
without changing its effect. Treating every missing lease so would deny commits that are a day old.

`TestOnlyASkippedLeaseIsResolvedAsAborted` failed without the fix. The script passes. There is no cost.
