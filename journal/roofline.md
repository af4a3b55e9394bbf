# The roofline of a publish and of a read

All figures are from `scripts/benchmark.sh` on 8 cores of a quiet 32-core VM, which ran 3 catalog replicas, 6 block
servers and 16 clients on one virtual disk. Most are single runs of 3 to 15 s, and the same build varied by 20% and more.

## Limits

**Disk.** Six writers of direct, synced 4 MiB get 1.3 to 1.9 GB/s. After about 12 GB, `dd` fell to 0.5 GB/s for 6 s.
`publish` falls after a similar amount, from about 1,700/s to about 530/s. We first blamed GC; it falls equally with GC paused.

**CPU.** A context switch costs about 10 µs here, and is 22% of the block servers' time in `studio`.

| operation | work | limit | measured |
| --- | --- | --- | --- |
| `publish`, 64 KiB | 0.81 MB to disk, 3 shared syncs, 3 puts, 2 catalog calls | disk: 1,600 to 2,300/s | 2,054/s at 3.2 ms of CPU |
| `publish`; `put`, 4 MiB | 3 times the data to disk | disk: 430 to 630 MB/s by `dd` | 702; 717 MB/s over 3 s |
| `read`, 64 KiB | 1 call, 4 copies, 2 CRCs, the check of the content | CPU: about 170,000/s, if only the 46 µs that touch the bytes remained (estimated from profile shares) | 35,776/s at 200 µs |
| `get`, 4 MiB | the same for 64 times the bytes | CPU: about 11 GB/s | 5.8 GB/s |
| `mix` | 1 publish and 6.7 reads | disk: as `publish` | 1,294/s at 5.6 ms |
| `studio`, TLS | about 27 calls: 11 data gets, 7 node gets, 4.5 puts, 3.7 lookups, 1.1 commits | disk: as `publish` | 583/s at 12.3 ms (512 MiB files) |

## What stopped each target at first

| target | state | cause |
| --- | --- | --- |
| `read` at 3 times the peer (50,000/s or more by its quoted rate) | 35,776/s | Three quarters of the CPU time is per call: wake-ups, system calls and the client's goroutine, contexts and timers. 64 readers over 96 connections leave nothing to batch. See read-path.md |
| `studio` near the disk's limit | about a third of it | CPU, spread over 27 calls. No function but the context switch exceeds 7% of a process. Next: fetch a changed path's nodes in one call, and let the servers complete partial blocks |
| `studio` at 90% of the rate with GC paused | 87% | The CPU is saturated, so marking, sweeping and index compaction displace requests |
| read p99 within 2 times, with one faulty server | see below | Probably the hedge budget of 1 in 20, and a server that answers its ping between stalls |
| twice the load | 47% of the peak; slow refusals; 292 MiB | overload.md |

`mix` at 800 publishes/s (62% of its peak) for 5 s, with the fault after 1 s. No request failed.

| one block server | publish p99 | read p99 |
| --- | --- | --- |
| healthy | 30.5 ms | 8.9 ms |
| killed | 54.0 ms | 18.0 ms |
| paused | 32.8 ms | 13.2 ms |
| stopped for 180 ms of every 200 | 56.3 ms | 29.7 ms |

Short of overload, a block server peaked at 76 to 200 MiB with 64 KiB blocks, and at 393 MiB with 4 MiB blocks.
On the shared 8-core VM it started at 31 MiB, and held 34 to 55 MiB 140 s after a light load that had peaked at 55.

**Not measured here:** p99 under repair, idle memory after peak load, `studio` at 4 MiB, and the rate of reclamation. Recycled
segments were not built: growing ones already reach the rate of `dd`, which also writes growing files.

## Before the release

[docs/performance.md](../docs/internals/performance.md) has the final runs. They correct the sections above in these ways.

- The limit of `read` is a measured 69,000/s, not the estimated 170,000. `read` reaches 67% of it, and `get` equals the bare
  program. Twice the peer's `get` would be 12.9 GB/s, above that program's 9.8.
- The earlier main figure, 1,000 publishes/s, was a burst. For 60 s on the default files, a closed loop averaged 698/s, with a p99 of
  265 ms. It ran at about 500/s, except for 14 s at about 1,200/s, presumably while the disk had its burst rate again. An open loop
  must fit the slow periods, so 400/s holds and 500/s does not. Rates between them were not tried.
- 64 workers are not the peak of `studio`: an overload served 15% more. "Twice the load" was therefore 1.75 times the true peak.
- Access control cost nothing measurable. `studio --file-size 128MiB` gave 361, 359 and 389 publishes/s before it (f918c54) and
  378, 367 and 377 with it (5d79eac), in alternating 8 s runs on an 8-core VM shared with other work.

**A failed run.** The timeout around the comparison with the peers was too short, and ended each round during etcd's `hot-file`. The runs of
the peer with Reno and `SCHED_BATCH` then did not start, and the sysctl stayed at Reno for the later rounds. The lost cases were repeated once.

**Not measured:** GC against GC paused over 60 s, `get` from the disk, and the greatest rate of reclamation.
