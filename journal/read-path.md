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

`sendfile` was not built, because the server could no longer check the CRC of what it sends.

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
