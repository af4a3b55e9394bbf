# Metadata at twice the studio's size

## Problem

A few TB of blocks cannot show 100 million versions, 100 million index rows or a billion references. `test/scale`
generates them. [Scaling](measurements/scaling.md) has the figures.

## Generating

| state | method | CPU time |
| --- | --- | --- |
| catalog | sorted rows ingested as sstables, one goroutine per table; then read back through the client | 1.8 µs per row, about 3 rows per version |
| index | real puts of 1-byte blocks, so that recovery has segments to replay | 17 µs per row |
| trees | each node derived from its block ID when it is fetched | included in the mark |

A put costs the same at 0.5 million rows as at 100 million (17.5 and 17.1 µs), so the index's size is not the cause of
that cost. Each partition is filled in key order, which is kinder to compaction than real traffic.

## Findings

**A new replica of the full catalog would never have caught up at peak load.** A tenth took 69 s, so the whole takes
about 690 s. The leader kept 512 MiB of log for a follower that copies a snapshot: about 370 s of 6,000 commits/s, at an
estimated 240 bytes each. The follower would then have needed another snapshot. The limit is now 1.5 GiB. This is
arithmetic; neither the failure nor the fix was observed. The transfer itself alternates between sender and receiver,
1 MiB at a time, and reading ahead is the next thing to try.

**The sweep read its spool once per 64 MiB of runs.** At 100 million rows in runs of 7 keys that is over 20 passes, by
count. The window is now 256 MiB. The change was not timed by itself.

**Purging a large directory delayed commits by 741 ms,** against a target of 100 ms. The offered 6,000 commits/s were
about all that the catalog could take during that run, so the purge's work became a queue. One batch takes 13 to 23 ms
([data model](catalog-data-model.md)), but batches follow each other with no pause. That run also began on a cold catalog
and had no control, so the benchmark now has a warm-up and a period without the directory's purge.

Three variants ran in turn, with 100,000 files and 3,000 commits/s, on an 8-core VM at a load average of 26 to 49:

| variant | slowest commit during the purge, ms | in the control, ms | purge, s |
| --- | --- | --- | --- |
| batches of 1,024 rows | 69; 364; 239 | 69; 79; 85 | 3.1; 5.8; 4.7 |
| 256 rows (kept) | 80; 90; 76 | 676; 114; 112 | 6.4; 4.4; 5.0 |
| 256 rows and a pause of 25 ms between rounds (commit 1c138b2, reverted) | 373; 128; 174 | 52; 54; 52 | 14.4; 10.9; 10.9 |

The evidence is weak. Earlier runs with 20,000 files and no warm-up, at a load average of 50 to 70, favoured the old size:
325, 310 and 563 ms against 758 and 548 ms. With a million files and 256 rows, at a load average near 90, the catalog
was saturated before the purge began (3.7 s in the control). That purge took 407 s, the slowest commit 24 s, and 374,000
of the offered commits failed. Smaller batches do nothing for a catalog without spare capacity, and the purge then
exceeds the commit rate by less: at most one batch in each round.

**A commit of 10,000 operations delays every other commit** by 550 to 971 ms (five runs, load average 50 to 70).
Applying it takes about 0.3 s of CPU time, on the one goroutine that applies all commands. The profile is flat: path
resolution a third, encoding rows and writing the batch a sixth each. Not fixed. Staying under 100 ms needs a limit of
about 3,000 operations, or staging the commit over several log entries as a directory clone does.

## The full catalog

Generating it took 510 CPU seconds and 7.3 GB on the 8-core VM. The first run had batches of 1,024 rows and offered 6,000
commits/s, more than this catalog can take there: the purge took 239 s, the slowest commit 8.9 s, and 424,000 commits
failed. Its commit rates were then 39% (Zipf) and 31% (uniform) of the small catalog's.

A backlog of tasks could have explained those rates. So both catalogs were restarted with batches of 256 rows, left until
no task was due, and measured with the same load generator, at a load average of 6 to 8: 59% and 33%. The miss is real,
and a tenth of the size did not predict it. It was not profiled. The suspect is point reads that miss the 256 MiB block
cache on the applying goroutine. The leader uses 1 GiB of the 8 allowed, so a larger cache is the first thing to try, and
then the [reverted prefetch](catalog-speed.md).

Purging a second directory of a million files at 3,000 commits/s took 58 s. The slowest commit took 101 ms, against 22 ms
in the control. There was no time for a new replica to catch up.

## Failed runs

The first full-size fill of the index was stopped at two thirds after 14 minutes, on an 8-core VM whose load average
had reached 80. All benchmarks were then run at once on a 32-core VM with a limit of 190 s. That was a mistake: they
shared one disk and slowed each other, and neither the full catalog's generation nor the full sweep ended in time.

A third attempt at the full sweep ran at low priority on the overloaded 8-core VM. It was stopped when the fill had got
154 of the 1,700 CPU seconds that it needs in 3.5 minutes.

With 200,000 names at a load average of 50 to 85, adding a second replica at 3,000 commits/s took 46 and 62 s. Commits
took up to 6.2 s meanwhile, and 5,284 and 25,352 failed. The next section examines this.

## Slow commits while a replica joins

The first guess was early promotion, and that bug existed: a learner became a voter once its log matched, whatever it had
applied. A follower with an apply backlog of 64 MiB drops appends, which with two voters stops every commit
(`TestLearnerWithApplyBacklogIsNotPromoted`). Promotion now also requires a recent applied index.

That fix did not remove the symptom. With 200,000 names on the 8-core VM, one run each:

| offered load | slowest commit before / after the fix | errors before / after |
| --- | --- | --- |
| 3,000 commits/s, with more background load before the fix | 0.23 s / 0.06 s | 0 / 0 |
| 9,000 commits/s, both clusters at once | 19 s / 21 s | 92,077 / 92,410 |

Two more simultaneous runs at 9,000 commits/s, with the fix, showed CPU saturation. Each cluster sustained the rate until the
new replicas started on the same cores. Then the CPUs were 97% busy and each committed about 6,700 per second, well before the
promotion. No commit returned an error, and every 5 s interval had at least 27,000 commits. The counted errors were operations
that the load generator did not start because of its in-flight limit. The 6.2 s probably had the same cause, but the errors of
those runs were not recorded. Why the slowest commit takes three times the p99 under overload was not examined.

## Prefetch during replication

In the full catalog, point reads from Pebble take half of the leader's CPU time: about 45 µs each on a busy 8-core VM, and three per
commit. Over a third of that is the memtable's skip list, which no block cache avoids. The [first prefetch](catalog-speed.md) made each
batch wait for its reads. Now every replica starts them on 8 goroutines when it appends the entry, so they overlap the
fsync and nothing waits. A catalog under 64 MiB prefetches only large commits.

| uniform popularity, 8-core VM at a load average of 12 to 43, three rounds of 2 s | share of the small catalog's rate | peak memory |
| --- | --- | --- |
| before | 49% | 491 MiB |
| with the prefetch, and the changes for `clone` | 74%; 72% | 744 MiB |
| and a block cache of 2 GiB | 78% | 1,449 MiB |
| or memtables of 8 MiB | 83% | 729 MiB |

The last two are single runs within the noise, and are not kept. Smaller memtables also add compactions, which so short a run hides.
On a 32-core VM the result is 94% (Zipf) and 90% (uniform). Those runs are as short, so sustained compaction is not measured.

All of this needs the files in the page cache. In one run with about half of them evicted, at a load average of 28 to 45, the catalog fell behind
6,000 commits/s, and commits took up to 10 s.

With the spare capacity, the purge of a million files at 6,000 commits/s took 33 s, and the slowest commit 39 ms.

A commit of 10,000 operations still delays the others by 405 and 455 ms. Applying it takes 0.2 s of CPU time with a flat profile,
and writing its 50,000 rows another 0.05 s. It cannot run beside other commits, because all of them increment the same counters.

A snapshot is now read one chunk ahead and encoded on four goroutines. A new replica had staged 6.8 of 7.2 GiB after about 155 s at 6,000
commits/s, against the estimate of 690 s for all of it. The run's time limit ended it there, so installing that snapshot and
replaying the log are still unmeasured at full size.
