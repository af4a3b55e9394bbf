# catalog-1: A backup that is downloaded without a leader is not audited

Status: fixed

Found by a model that read `recordCall`. It breaks A19. Without a leader no record can be logged, and refusing the download would break BR4.

**Fix.** The replica saves the record in the new file `AUDIT`, which earlier releases ignore, and forwards it once there is a leader. Its
state and log do not change. Forwarding in the background alone failed the script, whose `audit` came first. So before the leader
answers with the last page of the log, it has every voter forward its queue.

`TestUnconfirmedBackupIsAuditedAfterItsReplicaRestarts` was seen to fail without the fix, and the bug's script passes.
Cost: a paused replica delays `audit` by up to 0.3 s for each request at the end of the log. On a full disk the record is only in memory, and
a restore that discards the replica's directory loses it, with every other record after the backup.

A new tester, a model, found copies-1, and beside a paused follower saw `audit` take 1.1 s and twice fail with `--timeout 1s`; with retries it passed.
