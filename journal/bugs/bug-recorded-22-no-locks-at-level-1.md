# recorded-22: Before `upgrade finalize`, locks and `O_EXCL` exclude no other mount

Status: closed. It needs feature level 1, at which v0.4.0 does not run. Its script is in commit 0c21937.

Recorded in docs/locks.md by a developer, a model.

Exclusive locks are log entries, which a v0.1.0 replica cannot apply, and any replica may go back to v0.1.0 before finalizing. Locks in a leader's memory would be lost when such a replica
leads. The order of `history` is also that of `restore` in the log, so changing it at level 1 would make replicas diverge.

A leader of this release now keeps the locks on names in its memory at level 1, and clients report them every 2 s. `TestExclusiveCreationExcludesOtherMounts`
failed at level 1 without this, and passes with it. The script passes with upgraded replicas.

Cost, at level 1: two more requests for each new file. A file that was created with `O_EXCL` conflicts with any other creation of its name, also an empty one.

What remains: a leader of an earlier release knows no names, as `recorded-22_exclusive_create_under_old_leader.sh` shows, and a new leader knows none for 2 s. `mkdir`,
`symlink`, `rmdir` and `rename` ignore them. We rejected refusing `O_EXCL`, which `cp`, `tar` and `rsync` use, and committing the empty file at once, which would publish the saves of killed writers.

A new tester, a model, raced two mounts for 60 names with `O_EXCL` at level 1, and each had one winner with upgraded replicas.

A second reader, a model, created 397 files with `O_EXCL` and distinct names on two mounts during a rolling upgrade, six leader kills and the finalization, and none failed.

## A new leader waits

A new leader now grants no exclusive name until each earlier lease has reported, or for 3 s. `TestNewLeaderAwaitsNamesAtLevel1` failed without the wait, and passes with it.
Cost, at level 1: `O_EXCL` waits up to 3 s after an election.

A developer, a model, also built the rejected commit of the empty file, for a leader that knows no names. The script passed. But another mount saw the empty file during the save,
and it stayed after the writer was killed, which breaks M5 for every `cp`. It is not landed. Such a leader arbitrates only entries, and removes none with a lease, so L8 and M5 cannot both hold under it.

`mkdir` and `rmdir` are unchanged. By reading, a leader of v0.2.0 refuses a commit with a condition on names at level 1. An exclusive name lock around `mkdir`
would give a concurrent `mkdir -p` `EEXIST` before the directory exists.

A new tester, a model, killed or paused the leader 8 times after an `O_EXCL` creation at level 1: the other mount always got `EEXIST`, within 2.4 s, and won the name too in 5 of 8 rounds on ab063ef.
