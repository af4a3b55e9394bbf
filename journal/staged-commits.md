# Staged commits

**Problem.** At full size, 6 of 89 commits of 10,000 files reached their timeout of 30 s, at 2.7 a second. [Speculation](speculative-commits.md) kept reads from waiting, but the leader appended nothing
while it executed, so every other commit waited 100 ms or more, and pauses between large commits were needed. Three forms of staging had [failed on paper](commit-cost.md#staging-was-not-built).

## The design

The third of those forms is the one that works: execute on a snapshot beside the applier, and validate at the link. It had been rejected because each shared row needs a rule for merging, and a wrong rule makes replicas diverge.
Three decisions remove that objection.

1. **The link is defined as the whole execution.** A preparation is only a cached result of the first part of it, the *body*. A replica that lacks a valid one runs the same body on its applier. So there is no abort, no lock, no
   starvation, and nothing to persist or to put in a snapshot.
2. **Validation compares values, in the state's layer.** It knows no table. A shared row that the body reads by mistake makes a preparation invalid, which costs time and never a wrong state.
   The shared rows are no merge rules, but the second part of the same code, which always runs at the link.
3. **The revision and the IDs are reserved ahead, and not early.** Rows contain both. The prepare entry names a future index and a future ID. The leader fills the log with empty entries up to that index, and the link skips the IDs.
   So a version gets its ID in the entry that closes its transaction, as GC requires, versions grow with each commit, and snapshots and the change log see one ordinary revision.

| option, none of which was built | why not |
| --- | --- |
| IDs and revision of the first slice | a snapshot between it and the link would contain the commit retroactively, and a follower of the log would miss it. Each family would need a whole mark |
| patch the revision into the encoded rows at the link | it is in the keys or values of seven tables, under their checksums: half of the work again, and a rule for each table |
| execute in place, in slices, with locks and an undo log | every read path would have to wait for locks, and a read of the past would see half of a commit |
| the leader executes, and replicates the rows | 5 MB instead of 0.7 on the busiest link of the cluster |
| link the prepared buffer as a layer, in constant time | it freezes the active buffer at each link, and a refusal by a quota or by a mount's mark needs the undo log |

An ancestor's times change whenever a sibling is added, so path resolution reads a *projection* of the row, and only that is compared. The times and usage of at most 256 existing directories wait for the link, the usage of those nearest to the root first.

The request is compressed, because paths repeat and the leader sends it to four followers. Two slots bound what an interrupted leader leaves, so nothing has to collect it.

## Measurements

`BenchmarkLargestCommit`, the applier's CPU time in ms for 10,000 operations, on a shared 32-core VM at a load average of 20 to 90. Rows 2 and 3 ran at the same moment, twice.

| step, cumulative | clone | create | patch | rename |
| --- | --- | --- | --- | --- |
| before | 70 | 55 | 76 | 89 |
| staged | 21; 17 | 13; 13 | 23; 24 | 24; 23 |
| the body encodes the result, and the link loads 64 hash slots before it writes them | 14; 13 | 12; 11 | 20; 20 | 19; 19 |

While any mount caches a directory, the guard adds about 4 ms. What remains is the copy of 40,000 to 50,000 rows (half), the validation, and the encoding of the change records, whose audit sequences are known only at the link.

`BenchmarkLargeCommitBurst`: three replicas, two proxies, 6,000 commits and 40,000 lookups a second, three alternating runs on a 32-core VM that ran nothing else.

| p99 in ms | commits | lookups | duration |
| --- | --- | --- | --- |
| no large commit | 23; 16; 23 | 17; 11; 14 | |
| one each second | 17; 14; 19 | 12; 10; 13 | |
| 64 at once | 497; 427; 417 | 265; 163; 234 | 8.0; 7.3; 7.8 s |

With speculation, all three runs failed: the load generator reached its limit of operations in flight. In these runs the 64 clients also built their transactions in the generator's process, at 140 ms of CPU time each.

## At full size

Beside the main job, all 118 commits succeeded, at 5.4 a second, and no applier had to execute one. Each replica used 1.4 cores more, of 8. Two things were wrong.

- **The reads' p99 rose from 70 to 120 ms on the median host.** The leader gave the followers a third longer than its own preparation. Their appliers then made 10 to 50 batches of reads a second wait for over 25 ms, against under 2 before,
  and the leader's almost none. So they were presumably waiting at the link for their own preparation. The leader now asks each follower, and waits up to 150 ms.
- **Some commits were overtaken by 4 s.** Those of 12 hosts took 12 to 19 s where the others took 11. A commit exceeds a proxy's share of the credits, and so needs an empty window. A second one at the same proxy
  therefore waited until the first had ended, and only then joined the leader's queue. Two proxies, with large shares, cannot show this. A large request that waits now leaves room for another.

## What stands in the way

- **A replica that lags** by more than the leader's wait gets the prepare entry and the link in one batch, so its applier executes the commit. Before that wait existed, one then stayed behind for the rest of a burst, at a load average of 66.
- A commit that reads a row which keeps changing, such as a forced write to a busy file or a `Mkdir` of a busy directory, is prepared three times and then executed by the appliers.
- A commit of up to 1,000 operations is not staged. It applies for up to 9 ms.

## Tests

The three model tests of the namespace, and the fault simulation, stage every third and every fifth commit. `TestPreparationChangesNoState` puts random commands between each preparation and its link, and compares the state with
that of a replica which never prepares. With every commit staged, all other tests of the package passed too, except three that assume consecutive IDs or revisions.

On real processes with the race detector, the leader was stopped four times in 40 s, beside commits of 2,000 files, 100 strict writers and 20 followers. No operation failed, no race was reported, and each of the 59 directories had all of its files.
