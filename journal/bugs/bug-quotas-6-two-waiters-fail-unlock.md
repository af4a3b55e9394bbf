# quotas-6: Jobs on two mounts fail the holder's unlock

Status: fixed

A tester, a model, found this remainder of writes-4 and mount-51 (L3, M7). A job on another mount opened a lock file with `O_TRUNC` and was refused. The holder wrote, and a job on its own mount
opened the file likewise. In 21 of 24 rounds the unlock gave `EBUSY`, with the holder's writes in the file and no conflict copy. Without either job, none of 12 did. fd9302c has it too.

**Cause.** From reading: the second job gets another inode, for the first job's version. `publishWrites` commits both inodes, and reports that the job's truncation
conflicts with the holder's own commit.

**Test.** `two_waiters_fail_unlock.sh` showed it in 2 of 3 runs, and its control passes. The tester attempted no fix.

**Fix.** A writer's release leaves an empty draft on another inode to the waiter's own lock, as if that were on another mount.
`TestUnlockLeavesTruncationOfAnotherVersion` failed without that, and passes with it, as does the script. Cost: that truncation is committed later.

A new tester, a model, ran 20 orders of a holder and waiters that lock, close or are killed, and no unlock failed; 9 did on ab063ef.
