# The life of a save as a state machine

## Problem

The decision to commit, divert or discard a draft was spread over the handlers of `close`, `fsync`, `write`, `rename` and the locks, with uploads and
reads of `/proc` between the branches. `kernelInode` had 47 fields. Almost every rule could be tested only through a kernel and a
cluster, at a second or more for one schedule. Caches of names would have added to that.

## Options for the interface

One event is a chain: a close commits, meets a conflict, diverts, commits again, reopens the file, repeats the appends and commits those.

| option | judgement |
| --- | --- |
| a list of actions for each event, and each result as another event, as in etcd's Raft | not built: the machine must remember why it commits. That needs a state for each stage of each purpose, and one chain nests in another |
| the machine calls an interface with `Commit` and `Reopen` | not built: the shortest, but the decisions would still be interleaved with blocking calls |
| an event returns one action, whose `Complete(result)` returns the next | chosen: each chain reads in order, and the caller can drop its lock between two actions later |

The machine reads sizes, locks and processes through two read-only interfaces. Copying the sizes into it by events was rejected, because a rebase, a
resolved commit and a clone all change them below it. It keeps who has changed the draft; the bytes stay in `mount`.

The rules were moved without a change, before any new test was written. The mount's tests passed at the first run, and so did 38 scenarios whose
expected actions were written before they ran.

## What the property test found

It runs 60 random events of several processes and handles, with 0 to 15% of the actions failing, and checks five guarantees against the simulated kernel. One
schedule takes 0.2 ms. Five of its first reports were faults of the test's model. These were real, and are also in v0.3.0:

| sequence | loss | found within |
| --- | --- | --- |
| an appender truncates and appends; another handle's commit is diverted; the appender locks | the appends stay in the conflict copy, and `close` succeeds | 72,000 schedules of 12 events |
| a diverted save truncates away appends, then fails; the appender locks | the same, without a copy | 62,000 of 36 |
| the repetition of a waiter's truncation meets an outage, in a database in WAL mode | the truncation | 152,000 of 16 |
| the opener is killed; a child that shares the descriptor truncates, and only then locks | the truncation | 61,000 of 16 |

The first three now return the error, and 200,000 schedules of each of six lengths pass. The fourth returns it too, since the mount
[records which process truncates](mount-independent-test.md#a-survivors-truncation).

Of 12 faults planted in the machine, the property test first missed 3. It had no guarantee that a failed save stays unpublished. With that it misses 1, which changes only the error of an earlier
close, and which a scenario catches. The random schedules have no mappings, no lapsed locks and no uninspectable processes; scenarios and the tests through the kernel do.

`test/mounthistory` then ran three mounts for 150 s under faults, and its checker found no violation in 26,039 events.

## Size

`kernelInode` now has 20 fields. Nine moved into the machine or the draft, and most others were only grouped by their lock. The mount has about 1,200
more lines than before, although the removal of level 1 took 260 out of it: actions, exported queries and their comments.

## Cost

The mount's CPU time in ms, before and after this change and the paged listing, in three alternating runs on a shared 32-core VM at a load of about 100. The noise exceeds any
difference, so a cost of 10% on writes, or of 30% on small saves, is not ruled out. A quiet machine should repeat this.

| work | before | after |
| --- | --- | --- |
| 300 writes of 1 MiB | 1,220, 1,410, 1,500 | 1,370, 1,540, 1,490 |
| 25,000 writes of 4 KiB | 2,850, 1,980, 1,750 | 1,950, 2,100, 1,920 |
| 300 small saves | 2,960, 1,700, 1,600 | 1,560, 2,180, 2,110 |
| a read of 300 MiB | 980, 920, 870 | 880, 910, 880 |
