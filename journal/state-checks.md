# Detecting a divergent catalog replica

**Problem.** A replica that lacks one version row makes the mark omit a root, and the sweep then frees live blocks. Replicas must be
compared at one log index, without stalling commits, at 100 million versions (about 15 GB of rows).

| option | cost | result |
| --- | --- | --- |
| Hash the whole state | 60 s at the measured 250 MB/s, holding a snapshot | Rejected. Replicas batch the log differently, so they have no snapshot at a common index |
| Keep a running hash of every write | a read of the old value for each write, on the commit path | Rejected. It also misses damage to rows at rest |
| Hash a few rows inside a command | unbounded over a run of deleted rows | Rejected |
| A command saves a checkpoint, and an RPC hashes one range of it | 6 to 9 µs in the apply loop; 0.25 to 0.27 s for 64 MiB outside it | Chosen |

Only the chosen option was built. The figures are from an 8-core VM shared with other work.

A checkpoint in the middle of a batch is a Pebble snapshot from before the batch, under a copy-on-write clone of the batch's pending
writes. Splitting the batch instead would have stored an applied index without its Raft term.

A rolling comparison takes hours to come round, and a cycle is released after one, so it cannot keep a divergent replica from
supplying roots. Each page of roots and each sweep plan is therefore confirmed by another replica. Those inputs do not depend on the
log index, so no checkpoint is needed. A page's end does depend on it, because newer versions count towards the page size, so the
leader sends the range and not the request alone.

One confirmation is required, not a majority: a learner that is catching up would otherwise stop GC.

## Recovery

At first a divergent replica was only reported, because wiping it would destroy the only right copy if a defect had made the majority
wrong. But it kept answering, and could lead. Moving its directory aside answers both concerns. A mode that refuses clients and keeps
voting was not built: it needs checks in elections, transfers, reads and snapshots, whereas an empty disk is a case that R14 already
handles. Every entry that the replica acknowledged is also on a member of the majority that agreed.

The first test of this on a running cluster replaces each of three replicas in turn, and the second a leader.

## A disputed cycle

After the upgrade in many-machines.md, a cycle stayed in its mark although the states matched again. From the code, replicas that
purge a version at different revisions disagree on whether it is a root, and R8 keeps that row until marking ends. So the wait cannot
end by itself. `AbandonCycle` deletes the cycle's row, as a restore does. It can then be neither swept nor chosen as `S`, and its dirty
rows lie between any later cycle's `S` and `N`, so R8 to R10 are unchanged. Only a contradiction abandons a cycle, never silence.

## Before a release

That upgrade changed what an existing log entry does. The format archive could not notice, because it checks only that an old cluster
still works. `TestRecordedLogs` replays the log of a real cluster and compares a hash after each entry. It sees only what the log
reaches: a limit above the size of its workload, as that batch of 1,024 rows was, must still be put into the entry by its author.

One of these tests once found no root to delete. Its emptied replica had copied a follower's state at index 15 with the log up to 17, just after the commit, and
the test damages only the stored state. The tests now wait until every replica has applied their files before they empty a disk.
