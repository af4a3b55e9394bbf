# Speed of the catalog, and the cost of garbage collection

## Problem

`clone` must reach about 27,000 commits/s, and `studio` 90% of its rate with collection paused. A profile of the leader
under `clone` with 64 writers had 32% of its CPU time in applying commands and 17% in system calls. Within applying,
point reads from Pebble took 27%, the write of the batch 24%, and the test for a duplicate attempt 19% (reads included).

## Changes

None of the first four was timed by itself. Their evidence is the profile or a count.

| change | evidence | kept |
| --- | --- | --- |
| Look up an attempt's result only if its transaction is closed or may have been refused | A lease's concurrent transactions arrive out of order, so the old test, "not above the highest used", sent first attempts to Pebble. That is most of the 19% | yes |
| A clone or rename does not make its family dirty | It adds no block, so a mark could free nothing. Block servers use at most 0.1 core at 28,000 clones/s | yes |
| Shards of 25,000 versions instead of 100,000 | A worker's cache holds about 30,000 patched clones, so a larger shard fetched the rest in every cycle while other workers were idle | yes |
| Periodic cycles at least 200 µs apart for each root marked, up to 8 s | A growing family was marked whole every 2 s. This divides that cost by up to 4, and has no effect at the default `cycle_interval` | yes |
| Read a batch's rows on up to 8 goroutines before applying it (commit 83751c6) | 22% slower, see below | reverted |
| `GOGC=400` for every process | no gain, and 510 MiB instead of 320, see below | no |

`cowstore bench clone --file-size 1MiB`, 3 to 5 s, without TLS, on 8 cores of a 32-core AMD EPYC VM, alternating:

| commits/s | 64 writers | 512 writers | the same two with `GOGC=400` |
| --- | --- | --- | --- |
| without the prefetch | 15,123; 16,363 | 27,595; 28,562 | 15,092; 25,270 |
| with it | 14,598; 15,290 | 21,425; 22,206 | 13,733; 19,874 |

Wrong guess: that taking reads off the applying thread would raise the rate. The prefetch decodes each command and
resolves each path twice on all three replicas, and each batch waits for goroutines that compete for busy cores. It may
help a large catalog on its own machine. The run that was to show this failed to start, so it stays out.

The first form of the pacing compared the scheduler's time with a zero value. That clock has an arbitrary origin and is
negative under `testing/synctest`, where no periodic cycle began. Three tests caught it.

## Other figures from that run

| workload | result |
| --- | --- |
| `studio --file-size 256MiB`, 14 s | 834 and 849 publishes/s with collection; 880 and 900 with it paused: 95% |
| `hot-file`, 200 writers, 3 s | 5,333 and 5,588 commits/s |
| `hot-file --strict`, 200 writers, 4 s | 213 commits/s; median 933 ms, maximum 1,085 ms, so no writer starved |
| 500 clones/s of other files beside that strict run | median 1.9 ms, as without it; p99 3.3 ms |
| `publish`, 18 s, one run | 1,700 to 2,100/s for 6 s, then 120 to 570/s from the eighth second |

The fall of `publish` is unexplained. It came after about 10 GB of writes and the run averaged 3.7 of 8 cores, which
suggests the VM's disk, but no run with collection paused was made to confirm that.

## What remained

With 64 writers `clone` is bound by its 4 ms latency, with 3 cores idle. A written family is still marked whole, so above
40,000 versions the cost of collection grows again. Marking only new roots needs a change to R10, and was not built.

## Second attempt at `clone` with 64 writers

The target of 25,000 commits/s needs a latency of 2.5 ms, and at most 320 µs of CPU time per commit on 8 cores. **It is still
missed.** A trace and a profile of the leader at commit bdde754, on 8 cores of a 32-core VM, at 15,000 commits/s in batches of 15:

| part | measured |
| --- | --- |
| one writer alone | 1.1 ms per commit |
| the leader's `fdatasync` | about 0.5 ms; 0.26 ms for three `dd` writers, and 0.23 ms with direct I/O |
| applying, on one goroutine | 40 µs per commit, 62% of the elapsed time; a quarter is Pebble's search for the absent new name |
| a ready goroutine waits for a thread | about 0.2 ms for a reply, and 0.15 ms for a Raft message |
| CPU time of all processes | 360 µs per commit, 290 of them in the three replicas |

The log already takes one `fdatasync` of a zero-filled file, in parallel on all replicas, and direct I/O would save 0.03 ms.
The applying goroutine alone caps the rate at 25,000, and the CPU time at 22,000. The rest of the profile is flat: about 120 allocations
per commit, with protobuf a third of applying.

Identical runs on that VM gave 11,000 to 17,000 commits/s, so most single changes below are within the noise. Two runs each:

| change | commits/s | kept |
| --- | --- | --- |
| none (four runs) | 10,973; 11,273; 16,958; 15,955 | |
| followers apply one batch per tick | 14,876; 16,482 | yes, as `delayCommit` on the leader |
| envelopes and task completions run in the goroutine that has them | 14,537; 14,642 | yes |
| the leader applies and replies in parts of 6 commits | 13,185; 10,407 | no |
| the last two, and a batch starts without waiting for the log | 9,434; 10,290 | no |
| the applying goroutine is locked to a thread | 13,228; 13,384 | no |
| a yield before each task | 11,463; 12,689 | no |
| the [prefetch](metadata-scale.md#prefetch-during-replication) in a small catalog | 14,193; 11,278, on 0.3 to 0.8 more cores | no |
| huge pages for the heap | 16,584; 13,966 | no |

The rejected ones were a few lines each and are not committed. Wrong guess: that smaller batches would overlap better. Each
costs wake-ups on three replicas. For the same reason, writing a batch to Pebble while the next one applies (commit bdde754, undone by
2677ddd) lost: 12,652, 17,574 and 12,547 commits/s against 14,579, 18,700 and 13,667, alternating on a busy 8-core VM.

Also kept, and not timed alone: pending rows in a hash map, no caching of tables that commands never read, decoding only two
fields of a path's directories, and filling log segments in parts of 32 KiB to avoid large page cache folios.

All together, alternating on the 8-core VM at a load average of 31 to 43:

| | before | after |
| --- | --- | --- |
| commits/s | 12,146; 11,444; 5,784 | 13,750; 12,504; 4,112 |
| CPU time of the three replicas per commit, µs | 272; 288; 328 | 218; 224; 219 |

At 2,000 commits/s the replicas used 1.7 to 2.1 cores before and after. Not built: applying on the leader while the log replicates,
which would hide about 0.6 ms but must roll back when leadership ends, and generated protobuf codecs.
