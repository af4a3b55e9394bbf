# Serving a block with fewer context switches

**Problem.** `read` gave 24,600 blocks of 64 KiB a second on 8 cores of a quiet 32-core VM, with 4.5 cores in the block
servers. In a profile of cached reads on a shared 8-core VM, 27% of their time was the kernel's context switch, 12% the
Go runtime's monitor thread and 10% the Pebble lookup. Copies and CRCs were 8%.

**Settings that gained nothing.** One 3 s run each, no TLS, while the disk's own rate varied from 1.3 to 1.9 GB/s.

| setting | `read` | `publish` | `studio` (8 s, 512 MiB files) |
| --- | --- | --- | --- |
| defaults | 24,639 | 1,877 | 749 |
| servers at `GOMAXPROCS=2` | 25,917 | 1,727 | 666 |
| servers at `GOMAXPROCS=1` | 24,163 | 1,475 | 531 |
| `GOGC=400` | 21,522 | 1,705 | 611 |
| timer slack of 1 ms | 24,767 | 1,554 | 711 |

**Changes.** Runs of 3 or 4 s, so most reads are among a block's first. Only figures in one row come from one VM.

| change | reads/s before | after |
| --- | --- | --- |
| every reader asks the same replica first (with fanout 32) | 24,639, on another VM | 23,123, 19,941, 24,904 |
| raw socket calls and inline gets, alternating runs | 23,123, 19,941, 24,904 | 24,725, 28,375, 29,819 |
| that replica is written through the page cache, one run | 26,917 | 35,776 |

- A preferred replica was expected to triple the cache hit rate and so the throughput. Alone it gained nothing
  measurable. It pays as the precondition of the third row.
- Package net announces each socket call to the scheduler, which wakes the monitor thread. The sockets never block, so
  `rawSocket` does not announce them. That thread left the profile of `read`.
- A get whose row and record are in memory (a row cache, and `preadv2` with `RWF_NOWAIT`) is answered by the goroutine
  that reads the connection. It makes the same checks as any get. These two changes were not timed apart, and did not
  move `studio` (535 to 580 before, 529 to 580 after).
- Stack growth was 4 to 5% of the client's profile, so a new goroutine now grows its stack once. Not timed by itself.

`sendfile` was rejected at first, because the server could no longer check the CRC of what it sends. See below.

**Memory.** Only requests were counted, so read-ahead with 4 MiB blocks took 1.1 GB on a server. A get now reserves its
response first: 96 MiB for a server and 8 MiB for a connection. `get` peaks at 247 MiB and runs at 5.8 GB/s.

That first let twelve stalled connections hold the whole budget until their writes timed out after 30 s. Now, while any
response waits for memory, the server closes each connection whose write has made no progress for 1 s. A shorter write
timeout would also have disconnected slow links, and pauses that delay nobody. Stalled connections that are still queued
for memory are found only once they have it, so each further twelve can add about 1 s.

**Per-call CPU: nothing kept.** In the client's profiles with TLS, a request's timeout context is 2 to 3%, and garbage
collection about 4% of `studio` and less of `read`. System calls are 18 to 25% and AES-GCM 12 to 16%. The table gives the CPU time
of all processes for each publish of `studio` (80/s offered, 200 files of 128 MiB, 8 s), in alternating runs on a shared
8-core VM at a load average of 80 to 125.

| setting | ms of CPU | catalog MiB |
| --- | --- | --- |
| defaults | 31.2, 27.2, 36.3 | 44 to 56 |
| node cache of 64 MiB instead of 16 | 31.6, 30.2, 31.9 (the last with 38 errors) | 42 to 48 |
| `GOGC=300` | 28.5, 24.6, 29.6 | 57 to 62 |

`GOGC=300` may save a tenth, but the ranges overlap and the quiet VM showed no gain at 400. The runs may be too short to
fill the node cache.

## Second pass: a measured roofline

The estimate of 170,000 reads/s in roofline.md was wrong by a factor of 2.4. `bench/roofline` is the least that a read can be: a
connection for each worker and server, an 8-byte request, `sendfile`, one CRC and the check of the content. On 8 cores of a quiet 32-core VM it
gives 67,684, 72,339 and 70,444 reads/s of 64 KiB, and 9.9, 10.7 and 11.1 GB/s with 4 MiB. Three times the peer is about 85% of that.

Runs of 2 to 4 s without TLS, in turn. Only the figures of one VM are comparable.

| VM | build | `read`, per s | `get`, GB/s |
| --- | --- | --- | --- |
| 1 | before (eb16845) | 31,487; 30,642; 28,406 | 4.8; 5.1; 4.7 |
| 1 | `sendfile`, later hedges, first reads inline, write timeouts armed on demand (82a9ed3) | 37,226; 39,666; 35,665 | 6.2; 6.9; 6.6 |
| 2 | and no pacing on loopback | 41,128; 40,205; 46,104 | 7.8; 10.0; 10.3 |
| 2 | and nodes under `SCHED_BATCH` | 43,228; 47,712; 51,536 | |

- **`sendfile`** applies to cached blocks over 256 KiB, so it accounts for the gain of `get` in the second row, and the other three changes for
  that of `read`. They were not timed apart. The client checks the CRC anyway, and now reports a mismatch to the server. Small blocks keep the copy:
  `sendfile` may block, and announcing it to the Go scheduler costs more than it saves. With TLS the range is encrypted in pieces of 128 KiB.
- **Hedging was feeding on itself.** At saturation one get in 20 was hedged, to a replica that had to read the disk. If the hedge won, the client
  avoided the only replica with a warm cache for 100 ms. Meanwhile a starved server lost its whole penalty at its first success. Hedges now go at
  twice the 95th percentile, one slow get earns no penalty, and it takes 16 successes to undo a step of it.
- **Pacing.** A third of the servers' time in `get` was timers under `tcp_write_xmit`: these kernels default to BBR. Loopback connections now use Reno.
  This gains nothing between machines, and the peer would gain from the same setting; docs/performance.md gives that comparison too.
- **`SCHED_BATCH`** stops each message from preempting its sender. It is set only for development clusters, whose nodes share cores. On a third VM,
  with TLS, `publish` went from 1,663, 1,826 and 1,689 to 1,937, 2,014 and 1,840 a second, and `studio` from 662, 817 and 642 to 780, 825 and 820. `clone` lost 3%.

| tried and dropped | result |
| --- | --- |
| huge pages for 4 MiB buffers | `get` 7.8; 8.7; 9.7 GB/s: no gain |
| `sendfile` without announcing it | `get` 8.7; 9.3; 10.5 GB/s: within the noise, and a stalled disk could stop the process |
| huge pages for the whole heap | `read` 42,063; 43,138; 44,901: within the noise |
| checking the content in 16 KiB pieces | `read` 39,215; 43,874; 45,894: within the noise |
| nodes at `GOMAXPROCS=3` | `read` 6% faster, `publish` and `studio` 11% slower |
| 300 µs of timer slack | no gain |
| CRC32C with AVX-512 | not timed: the one library that has it disables it as no faster |

**What remains in `read`.** A read costs about 153 µs of CPU time against the bare program's 105. In the client's profile, the difference is spread over the tree
lookup, the detection of sequential access, the shared load with its goroutine, the hedge timer, the timeout and the multiplexing, none of them above 4%.
An asynchronous call interface would remove the goroutine and one wait, by that profile about 15 µs. That would not reach the target, and is 3% of `studio`, so it was not built.

## Third pass: nothing kept

Without TLS, 30% of a server's time in `read` is two copies, the CRC, and zeroing the socket's pages. On a loaded 8-core VM, an inline `sendfile` of whole 64 KiB blocks
cut the servers' CPU time for a read from 75-90 µs to 68-71, or to 59-64 if it was not announced to the scheduler. It did not raise the throughput on 8 cores of a 32-core VM,
with Reno and `SCHED_BATCH` for all. Those 3 s runs were noisy, as two simulations shared the VM.

| build | reads/s | times the peer |
| --- | --- | --- |
| SeaweedFS with etcd | 15,729; 14,215 | |
| before | 34,269; 23,749 | 2.2; 1.7 |
| inline `sendfile` (c4da827, reverted), with other changes of that hour | 26,952; 22,625 | 1.7; 1.6 |
| unannounced `sendfile`, and the caller runs the download without a goroutine or a hedge: a bound, not a usable design | 35,619 | 2.3 |
| `bench/roofline` | 71,929 | 4.6 |

With TLS on all 32 cores, alternating with v0.1.0:

| measure | v0.1.0 | cae324c | ratio of the medians |
| --- | --- | --- | --- |
| `get`, MB/s | 10,507; 9,946; 9,296 | 9,693; 9,843; 10,396 | 0.99 |
| its p99, ms | 74; 93; 104 | **209; 179; 144** | 1.9 |
| `read`, per s | 72,703; 71,084; 64,628 | **62,897; 66,440; 55,537** | 0.88 |

A read costs about 20 µs more in the client and 10 more in the servers than in v0.1.0. Neither that nor the p99 of `get` has been traced to a change.
