# Seeded simulation

## Problem

Tests on real processes shorten every timer to seconds. They cannot show what happens in a 2-hour outage or a mark of
several hours, whether space returns within 24 hours, or how to repeat a failure.

## Decisions

- **Coroutines, not `testing/synctest`.** That package has a virtual clock, but the runtime still picks the goroutine
  that runs next, and nothing can pause or kill a process. Each task is an `iter.Pull` coroutine. The scheduler cannot
  see channel operations, so it polls the waiters of the process that has just run.
- **A simulated log.** Raft's heartbeats would dominate a run of 25 hours, and Raft has its own simulation.
  [The real core](consensus-in-the-simulation.md) has since replaced it.
- **The oracle works in true time.** It records when it last saw each lease renewed, each version current and each block
  protected, so it shares no epoch arithmetic with the rules that it checks. It does trust the catalog's version index
  and frontier, and checks those against what the clients did.
- **Pebble keeps its own goroutines.** Disk faults apply only to operations for which a task is blocked, and a restarted
  catalog replica replays at once. Background compaction then cannot change a run.
- **Only requests that succeeded are duplicated.** "Not the leader" counts as a refusal because TCP delivers a request at
  most once. A network that repeated such a request later would break promise 5 by construction.

## Bugs found

| Symptom | Cause | Regression test |
| --- | --- | --- |
| A commit failed with `ErrCorrupt`, which reports data loss | The writer's lease had expired, and it read back a block of its own that had been collected. Only the loss of the base version was recognized. A reader that could not reach the catalog also got `ErrCorrupt` | `TestWriterWhoseBlocksWereCollectedReportsTheExpiry` |
| A client paused for an hour began a transaction under its expired lease | It dated a renewal from the moment at which it read the response, not from the request | `TestGrantOlderThanTheLeaseTTLIsNotUsedForNewWork` |
| "Reachable block is only on two servers", up to 13 hours after a scrub had reported the same record | A damaged block's missing row was not flushed. A crash before the repair made the row present again, so the copy counted as intact until its next read, which can be a `scrub_interval` of 14 days later. A read or a scrub step that finds damage now flushes the index | `TestDetectedDamageSurvivesACrash` |

None lost data. Two further failures in the first 200 seeds, "reachable block is only on two servers", were the
oracle's own: it counted copies in a store's view while it was rebuilding that view. Both seeds pass on the same commit
with only that corrected.

### Review of the oracle's change

Someone who did not write it checked commit f163c40. **The oracle is as strict as before.**

- No condition or threshold changed. While a store is inspected, its copies are now counted in its previous view instead of a
  half-built one. That can count a copy which the same inspection finds lost, but each lost copy of a reachable block is checked
  again when the inspection ends.
- On the commit on which seeds 17 and 141 failed, both fail again with the old oracle, and pass with only this change.
- With a former member that drops its copy without a release, both oracles fail seeds 1 and 2, on the same block at the same virtual time.

That commit also lowered the default `-seed-count` from 8 to 6. It hid no failure: seeds 7 and 8 pass on it, and on 1443389.

### "Corrupt data" after the removal of the last copy

Seeds 865 and 5162 failed on commit dc23750 because a client got `ErrCorrupt`. The first guess, an expired lease that was
misreported, was wrong: both blocks belonged to unpurged versions, and no sweep had freed them.

| Seed | Copies lost to injected damage | Remaining copies |
| --- | --- | --- |
| 865 | an empty disk, and a lost index | one, on a stopped server that the operator then removed |
| 5162 | an old disk | two, on stopped servers that the operator then removed |

Removing a stopped server declares its disks lost, so every copy was lost as far as the cluster could know. `ErrCorrupt` is
the right answer, and the oracle, which allowed it nowhere, was wrong.

| Option | Result |
| --- | --- |
| Keep a removed server in the routes until the others are complete | Rejected. If it is really gone, the loss would be reported as an outage for ever |
| Count a removal as one of the two damage faults | Rejected. It changes the workload, lowers the number of copies that the oracle requires, and never tests the server's return |
| Accept `ErrCorrupt` only if the named block still has a copy, and a removal kept every copy out of the routes during the operation | Chosen |

On dc23750 with only that change, both seeds run to the end: every block has three copies again and every file reads back. A client
that deliberately counts an unreachable replica as a denial still fails the check, in 1 of 5 seeds.
`TestLastCopyOnARemovedServerIsRestoredWhenItReturns` is the directed test, with a sweep before the return.

## When damage counts as repaired

Seed 17 of commit dc23750 reported a block on two servers with no unrepaired damage:

| Time | Event |
| --- | --- |
| 5:57:21 | The copy on member server-0 is corrupted, undetected |
| 6:38:22 | Server-3 has replaced server-4, and has copied and checked every block. All three members have confirmed, and the catalog releases server-4, as R13 allows |
| 6:39:07 | A scrub finds the corruption. The oracle counts copies on servers 2, 3 and 4, and declares the damage repaired while server-0's row is still missing |
| 6:39:54 | Server-4 learns of its release at its next heartbeat and drops its copy. Server-0's request for the block has just been served |

One injected fault cost one copy, and no rule was broken. The oracle was wrong to count a released copy as a repair. Seed
2180 has the same sequence. Excluding only released copies would not suffice: the leader can record a release until the
damaged member's next heartbeat. Two checks replace the old one:

- **Damage ends when three members hold each block that it destroyed.** This is later than before if a former member's copy
  was the third, and only those blocks are excused meanwhile.
- **Damage excuses only the copies that its own server lost.** Before, any unrepaired damage excused one absent copy of every
  block on every server, which could hide a wrong drop elsewhere.

With only this change, seed 17 has the same trace up to 6:39:54 and passes. Each of the two mistakes below that report too
few copies fails 4 of 4 seeds. Seeds 4835 and 4935 had the same message and still failed: they were the unflushed missing
row above, and pass under the old oracle with only the store corrected.

## Deliberate mistakes

| Mistake | Failing seeds | First report |
| --- | --- | --- |
| Mark only dirty families in a full pass | 2 of 2 | a reachable block is freed |
| A joining replica adopts a sweep state before it has its missing rows | 2 of 2 | a reachable block has too few copies |
| A former member drops its copy without a release | 2 of 2 | a reachable block has too few copies |
| Renewals omit the pins | 2 of 2 | an open version is purged |
| Release a cycle without the grace period | 2 of 2 | a block is freed early |
| Mark without the versions purged after the cycle's revision | 4 of 8 | a block is freed early |
| Forget a skipped family's earlier frontier | 1 of 8 | a swept block returns |
| Answer "refused" once a transaction's result is gone | 0 of 8, then 2 of 2 | a committed transaction is reported as refused |
| The combiner's commit does not test its patches' transactions | 0 of 8 | none |

"Refused" was caught only after the workload began to resolve transactions that had committed long before. The
combiner's mistake needs a transaction to close while its patch is being folded, and no fault aims at that window.
`TestClosedPatchRefusesBatch` and `TestRefusedPatchCannotBeFoldedLater` do fail with it.

## Cost

The target was 2 to 3 core-seconds per seed, and it was missed. On an 8-core VM shared with other work, the first version
took 10 to 11 core-seconds for about 25 virtual hours. The profile was flat: no function took more than 7%.

- Small stores caused constant rebalancing, and long memtables seemed to slow the catalog's scans. Larger stores and
  periodic flushes gained nothing measurable.
- With 4 to 8 partition replicas per store instead of 32, polls every 90 to 240 s instead of 45 to 180 s and a higher
  `GOGC`, a seed takes 6 to 8 core-seconds. These were not measured separately. The largest item is now Pebble's reads of
  the catalog state, at 14%; the default epoch of 10 s alone makes 9,000 log entries per seed.
- One process with 18 threads used only 6 cores, so a large campaign runs one process per core.

In the runs so far, the last garbage was gone at most 9 h 50 min after the last fault.

## Review of the two oracle changes

Both were read by someone who wrote neither. The removal check accepts `ErrCorrupt` only for a named block that still has a copy, all of
whose holders were removed; every other case fails as before. The damage check now excuses a missing copy only on the damaged server and
only for blocks that it lost, which is stricter per block. It ends a damage later than before, which the R13 sequence above justifies.

## A false report of data loss

Five of the seeds from 20,001 failed on 31a8ba8 with `ErrCorrupt`. In the four that were examined, the block still existed, and a failed fsync
had taken stores offline; in seed 21146 all three copies were intact. The controller had replaced every member, and the new, empty
replicas counted as synced and answered "not found". A replica that joined without any source now answers "unavailable" until its first
sweep. The four seeds pass with the oracle unchanged. Seeds 865 and 5162 showed the same symptom, so blaming the oracle for those was
probably half wrong. Its exception for removed servers may no longer be needed.

## Forwarded puts, relays, locks and health

- With 4 KiB blocks no put was large enough to be forwarded, so the simulation lowers that threshold to one block.
- Four clients never fill a block's send queue. The network reports a response as sent up to a minute late, which makes servers redirect.
- A client that has used a lock reports twice a second, 170,000 times in a day. Lock holders are therefore short-lived processes.

| Deliberate mistake, on 8f7b09b | Failing seeds of 30 | Report |
| --- | --- | --- |
| A member acknowledges a forwarded batch that it failed to store | 11 | a reachable block has too few copies |
| A relay ignores the offset of a span | 8 | a read returns other content |
| A new leader does not load the exclusive locks | 6 | conflicting locks |
| A new leader does not wait for the reports of shared locks | 8 | conflicting locks |
| A commit does not test its required locks | 12 | a commit after its lock was granted again |

The first health check failed 14 of 582 seeds, and was changed twice.

- Eleven reported a missing copy. In the three that were read, two outages fell on consecutive samples and counted as one. A defect's
  age now restarts whenever a block server stops.
- Three reported overdue garbage, on replicas that had swept no cycle, in runs in which `trust-disk` had repeatedly paused the collector.
  A server now gets 12 hours after such a pause or its own start. The status does not show that backlog.

A review by a second model accepted the first change: two runs had 4 and 9 stops in 10 hours, so most of the time is still checked.
It found the second weaker than promise 4, because any restart earns the 12 hours, not only one on an old disk.

## A second attempt at cheaper seeds

None gained anything. On a 32-core VM, 12 seeds took 82 core-seconds in one run. With `GOGC` at 1200 instead of 300 they took 82, without
asynchronous preemption 83, and with a shared context polled only once 83. Allocation takes 19% of the profile, polling 8%, and
decoding the up to 256 routes of each lease renewal 5%.

## Failed seeds of bdcdb35

700 seeds from 401001 passed, in 6.1 s each on average. Two failed, as did one run of `TestPermanentFault`.

- **401449 lost three committed entries without `trust-disk`,** through a [rollback during a recovery](catalog-witnesses.md#a-rollback-during-a-recovery).
  The fault assumed that a kill leaves a restart marker. It now tracks whether the replica has opened its log since the machine booted.
- **401167: a client sent 60,000 requests in a minute.** An offline store granted each reservation and refused each put, so each of
  7,000 tries left two copies. It now refuses the reservation, which excludes all its partitions until the next backoff has passed.
- **`follower_without_large_messages/401001`:** the workload transferred leadership three times in 2 s, and a new leader does not yet know
  which replicas are unfit. The faulty one then led for 40 minutes: its check of itself was lost too, so it had no peer errors to compare.
  A leader now resigns after two rounds in which every replica's check is lost. Raft messages still have no size in the simulation.

## Failed seeds of c5331fb

None lost data.

- **502139, fixed: a new client never asked the leader.** The catalog had shrunk to catalog-2. The removed catalog-0 still ran, and named
  the former leader catalog-3, probably because of duplicated Raft messages, which arrive up to 10 hours late. The client resumed its
  search after the hinted address, so it asked replicas 0, 3 and 4 for 30 s. Hints no longer move the search's cursor
  (`TestStaleHintDoesNotExcludeTheLeaderFromTheSearch`). With the fix enabled only when that client starts, so that the earlier trace is
  unchanged, its fifth request reaches the leader and the seed passes. Two replicas that name each other would still hold a client until
  one hint expires, after 460 ms without a message from that leader.
- **501583, open: the status is healthy while every upload fails.** Server-2's writes failed with `ENOSPC` while its file system reported
  free space, as with exhausted inodes or a user quota. A store computes `FreeBytes` without regard to failed writes, so the catalog kept
  its partitions writable, created none and raised no alert. Clients normally fail over, but server-2, one of four servers in three racks,
  was a member of all 8 partitions. They got `ErrNoSpace`, with the misleading text "the cluster is full".
  - Proposed, not tried: after `classifyWriteError` sees a full file system, report `FreeBytes` as 0 until a periodic probe can create and
    write a file in the segment directory. A timer alone would make the status flap.
  - That would correct only the status in this seed, whose 8 partitions are already the limit for its 4 replicas per store.
    Below the limit, `keepWritableWithout` would also create partitions without that store.
- **503293, fixed with 502139: a `ResolveTransaction` did not reach the leader for 30 minutes.** Raft messages that arrived late made the
  removed catalog-1 keep naming the removed catalog-0, which named no leader. The client alternated between them and skipped catalog-2.
  With the fix enabled from 12 h 35 min, the operation returns after 1.1 s and the seed passes.
- **504447, open: the status is healthy while the catalog's log is too slow to publish.** The only replica's log writes took up to 51 s,
  so `OpenLease` or `Commit` exceeded the timeout of 30 s in four probes. `GetStatus` writes nothing, and a leader counts as slow only in
  comparison with a follower. The seed still fails with the fix for 502139.
  - Proposed, not tried: a critical alert in `reportStatus` when the `Health.WriteLatency` of the leader, or of so many voters that no
    fast majority remains, exceeds a few seconds. The cores' simulated clock runs up to 750 times slower than the disk's, so
    `runQueue` must report the latency in the world's time for the simulation to test that.
- **Five seeds, open in the oracle: "healthy, but a reachable block has 2 copies".** No reachable copy was freed, and no put was
  acknowledged with two. The check reports the defect's age, but the status had been unhealthy or unavailable for nearly all of that time.
  - In 503183 and 504450, a crashed server returned, and a hung disk took a store with a copy offline 11 s and 33 s before the next
    sample. Only a stopped process restarts a defect's age, so the two outages counted as one.
  - In 504935, 505093 and 505381, a server was killed (in 505093, destroyed) while the leader was paused. The leader resumed 233 s, 23 s
    and 62 s before the sample, and processed that server's queued heartbeats. The server then counted as up for three heartbeat
    intervals: about 5 minutes here, and 1.5 s with the default interval.
  - Polled from the failing sample, the status turned unhealthy after 41 to 297 s; the check allows 23 to 55 minutes.
  - Proposed: restart the age when the number of a block's copies on offline stores changes, and when the leader resumes from a pause.
    With that, all five pass to the end, and 501583 and 504447 still fail. It relaxes the oracle, and has not been reviewed.

That campaign, seeds 500001 to 510000 on c5331fb, took 31 minutes on a 32-core VM: 9,987 passed and 13 failed. Four were not replayed,
all with a healthy status while a new client could not publish. 506160 and 509128 have the symptom of 501583, and 505898 that of
504447. In 509674 no leader answered.
