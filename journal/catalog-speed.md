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

## What remains

With 64 writers `clone` is bound by its 4 ms latency, with 3 cores idle. A written family is still marked whole, so above
40,000 versions the cost of collection grows again. Marking only new roots needs a change to R10, and was not built.
