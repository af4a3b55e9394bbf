# What disturbed the minute after a fault

**Problem.** With [the catalog alone](catalog-alone.md), an election cost two seconds, but the limits held again only after 22 and 54 s. The replicas' logs put the reads' worst seconds beside these events.

| second after the kill | event | read p99 |
| --- | --- | --- |
| 0 to 6 | the new leader writes a backup | 140 to 300 ms |
| 6 to 14 | it sends three copies | up to 580 ms |
| 30 to 46 | the killed replica copies a snapshot from the leader | 90 to 290 ms |

These are coincidences in one run. Each change below removes one of them, and none was measured by itself on many machines.

## Backups

A default backup was due if the leader's own directory had no recent one, which is true after nearly every election.

| option | verdict |
| --- | --- |
| Log the default backups | They must work on a full disk and before an upgrade is finalized |
| Every replica follows the schedule by itself | Five times the work, and no one reports a hung writer |
| **The leader asks each replica for its newest, and delegates a due one** | Kept |

A voter that is down may have the newest, so a new leader waits up to 5 minutes for it. The leader writes a backup itself if no follower does, so a directory that only it has still works.
Writing and copying pause for half of the time, and the file is synced every 2 MiB, because it shares its disk with the Raft log.

## Incremental backups

| option | verdict |
| --- | --- |
| Link Pebble's files | Compactions rewrite them, so their size is not that of the changes |
| Keep the log | An hour of the peak is 8 GB and replays for 20 minutes, by arithmetic |
| Record each write buffer, or hold a snapshot until the next backup | Lost at a restart, and known to one replica only |
| Hash ranges of keys | Uniform changes touch every range |
| **Merge a scan of the state with the previous backups** | Kept |

It keeps no state, so any replica can write the next one, and it verifies the chain each time. It writes in proportion to the changes, but **still reads everything.** The price is that one file no longer restores by itself.

## The log

It held 10 to 20 s of the peak. Every replica now keeps up to 512 MiB more for a member that lags, by the applied index in that member's last ping, because the absent one is often the leader that knew the others' positions.
It keeps at most twice the size of the state, because the snapshot of a small catalog is the smaller transfer.
The leader has 2 MiB in flight to it instead of 16. A follower that fell behind refused reads only until it was 0.4 s behind, and then held them for that long. It now refuses until it is within a tick, and campaigns last.

Snapshots are not paced: a slower transfer needs more log than the leader keeps.

## Purges

An epoch makes all of its purges due at once, and the leader ran them back to back. Its applier was then saturated for a part of each epoch, and a slower follower fell behind by the difference.
They now run at 1.25 times the previous epoch's rate. A backlog that outlasts its epoch gets half of the time.

## Changes of leader

The first full-size run had three without a fault, 30 s apart, while 10,000 clients flooded the replicas directly. **Wrong guess:** that the comparison of round trips caused them. Its probe had recognized the load each time.
They came from the node checks, whose timeouts and redirects load also causes. A leader that has shed requests in the last 10 s now ignores them, and logs which check wants it to resign.
