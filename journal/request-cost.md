# Where a request's CPU time goes

**Problem.** With proxies, `studio` on 6 servers with 16 clients was 14% slower than v0.3.0 at 64 KiB and 8% at 4 MiB. At full size a publish with its reads cost 26 ms of CPU time, against an aim of 15.

## The profile

`perf` over all 12 processes, on 6 cores of a busy 32-core VM, before the changes below. The figures are percent of all samples, and overlap.

| | `studio`, 64 KiB | `studio`, 4 MiB | `read` | `get` |
| --- | --- | --- | --- | --- |
| client; block servers; catalog; proxies | 30; 39; 23; 8 | 42; 45; 10; 3 | 48; 47; 5; 0 | 57; 38; 5; 1 |
| system calls on sockets | 15 | 20 | 22 | not separated |
| other system calls, with the scheduler's | 16 | 13 | 14 | 32 for all |
| AES-GCM | 4 | 17 | 11 | 23 |
| copies outside the kernel | 3 | 10 | 4 | 9 |
| CRC32C | 1 | **12** | 2 | **12** |
| allocation; collection | 8; 3 | | | |

A publish with its reads is 17 calls: 9.6 gets, 3 puts, 3.4 lookups and a commit. No function of ours has over 1.2% by itself.

## Changes

| change | gain by itself | how it was measured |
| --- | --- | --- |
| CRC32C loads each 4 KB in order first | content outside the processor's caches: 3.2 to 10.7 GB/s. Inside them it falls from 23 to 17 | a loop over 1 GiB, and over 64 KiB |
| a few busy clients send lookups to a replica | the proxies' share falls from 8.4% to 3.1% | the profile |
| and their commits | the proxies then use 0.08 of 8.8 cores | the final runs |
| generated codecs for the requests for blocks | at most the 2.3% that reflection took | the profile before |
| a read of a whole block that is not served inline no longer stats its segment | at most 1% | the same |
| no goroutine for sealing a small patch, no context for a gate, one allocation for a download's sources | under 1% together | the same |
| `DeriveRanges` goes through the proxy | at full size, clients open 154 connections a second instead of 527 | two runs, which differ in much else |

**The CRC was the only large item,** and only on a busy host: at 4 MiB the client took 9% to 17% less CPU time than v0.3.0 beside it there, and about the same on a quieter VM. Go's CRC32C interleaves three streams that are 1,344 bytes apart, and the processor prefetches none of them. It runs at a seventh of its usual rate on a block that another core has just
received. Its IEEE CRC, which reads in order, does 12 GB/s from memory.

| CRC32C, GB/s | from memory | from the cache |
| --- | --- | --- |
| as it was | 3.2 | 23.1 |
| in pieces too short for the three streams | 8.1 | 17.0 |
| one load from each cache line of the next 4; 8; 16; 32 KB | **10.7;** 7.2; 6.7; 6.0 | 16.8; 19.1; 19.4; 18.9 |
| the same one piece ahead | 8.8 | 18.5 |

Not built: assembly with `VPCLMULQDQ`, and computing the CRC while the payload is received. Each would save about another 2% of `get`.

**The bypass keeps the bound on the replicas' load,** because it requires at most 64 leases in the cluster. A lookup can be abandoned after 250 ms, and so tests the link. A commit cannot, because its outcome
would become unknown. So it goes directly only within 250 ms of a direct lookup that succeeded. If the client is cut off from the replicas in that time, the commit waits for its connection to fail, which takes 10 s.

## What gained nothing, or too little

Variants ran at the same time on the same cores, because runs in turn differed by 30% on this machine. Two such runs each.

| tried | ms of CPU time for a publish |
| --- | --- |
| as built | 10.3; 10.5 |
| `GOGC=300` | 10.5; 10.4 |
| profile-guided optimization, which takes 4.5 minutes of CPU time for each build | 10.8; 11.7 |

- **A timer slack of 1 ms for only the runtime's monitor thread** halves its wake-ups. At 60 publishes/s it fell from 22% to 10% of the block servers' time, and from 14% to 5% of the catalog's, but their other threads
  took back part of that. A process can set another thread's slack only with `CAP_SYS_NICE`, and Go does not name that thread. Not adopted.
- **`GOMAXPROCS=1`** on 12 of 120 hosts at full size gave 0.44 cores a host instead of 0.51, at 4% fewer requests. That suits ten servers on three cores, and no server with twelve disks. An adaptive limit was not built.
- **A mistake in measuring:** one comparison ran `studio` beside the peer's benchmark on other cores. The peer idles while it starts and cowstore does not, so the two sides had different neighbours, and the result was discarded.

## Direct transfers at full size

With `direct_transfer_size=8KiB`, each of 10,000 clients reads from any of 1,200 servers four times a second. A get asks a connected member first, as in v0.3.0. With a share f of the servers connected, (1-f)³ of the gets
then need a handshake. One run, whose stores filled after 30 s:

| seconds after the switch | new connections/s | connections of a client | cores of the clients; the block servers | read p99 | publish p99 |
| --- | --- | --- | --- | --- | --- |
| steady, through proxies | 154 | 17 | 47; 60 | 98 ms | 270 ms |
| 5 to 30 | 42,000 to 57,000 | 46 to 139 | 109 to 122; 135 to 146 | 0.4 to 1.5 s | 1.4 to 2.7 s |
| 55 to 70, without publishes | 19,000 to 21,000 | 240 | 78 to 81; 69 to 78 | 110 to 320 ms | |

**It misses the limits.** A handshake costs about 1.5 ms at each end on these VMs. A process of 53 clients has 20,000 file descriptors, so f is at most 0.24, and 44% of the gets open a connection. That adds about 10 ms
to a publish's 26. For 6,000 connections a second, a client needs 600 open ones, which by arithmetic takes 6 minutes and twice as many processes. The disks' seeks also doubled at first, because only the preferred member caches a block.

Rejected: caching verified certificates, which is 11% of a handshake. Sending the data through a proxy when no member is connected would meet the limits, but is what the setting exists to exclude. With 4 MiB blocks, for which
these stand, a handshake is 3 ms beside a disk's 52, and the reads' limit is 500 ms.

## Results

Three alternating runs on a 32-core VM, which became faster by half during them, so each pair has its own ratio.

| | v0.3.0, or the peer | now | ratios |
| --- | --- | --- | --- |
| `studio`, 64 KiB, ext4, 32 cores, 8 s | 1,488; 1,918; 2,167 | 1,552; 1,888; 2,483 | 1.04; 0.98; 1.15 |
| the same on tmpfs and 10 cores | 1,234; 1,228; 1,138 | 1,210; 1,318; 1,484 | 0.98; 1.07; 1.30 |
| its ms of CPU time for a publish | 7.2; 7.2; 7.6 | 7.3; 6.6; 6.0 | |
| 4 MiB there | 76.7; 78.7; 92.9 | 64.9; 80.3; 95.3 | 0.85; 1.02; 1.03 |
| the peer: `publish` | 575; 583; 651 | 1,161; 1,455; 1,808 | 2.0; 2.5; 2.8 |
| `mix` | 393; 416; 543 | 815; 939; 1,115 | 2.1; 2.3; 2.1 |
| `read` | 19,053; 19,569; 21,323 | 25,561; 26,384; 31,649 | 1.3; 1.3; 1.5 |
| `get`, MB/s | 4,559; 4,729; 5,977 | 3,453; 4,241; 4,823 | 0.76; 0.90; 0.81 |
| `--aged` on hard disks, side by side on a busy VM, 60 s | 5.8; 6.0; 5.8 | 8.0; 8.1; 8.3 | 1.38; 1.35; 1.43 |
| the same in virtual time, 40 s | 6.30; 6.58; 5.84 | 9.08; 9.37; 8.43 | 1.44; 1.42; 1.44 |

**The peer's rows flatter cowstore.** The peer had the host's BBR and the usual scheduling policy, where cowstore selects Reno and `SCHED_BATCH`. With both, it was about a tenth faster on another VM. `bench/compare.sh` now
sets the policy, and the runs have not been repeated.

| measure | required; aim | state | what stands in the way |
| --- | --- | --- | --- |
| typical publish and read at full size, over the limit | 4; 2 times | 3.4 and 2.5, in one run | a lookup takes 15 ms and a commit 33, and in the run before, the replicas took only 7 and 9 of that |
| CPU time there | 30; 15 ms | 26 ms; **an estimated 36 with direct transfers** | a block server spends about 450 µs on a request there, and about 200 when it is busy on one machine. By the runtime's design, an idle one wakes up to three threads for each |
| 6 servers and 16 clients | 1; 2 times | equal within the noise, in bursts | the profile is flat. At 4 MiB, sockets, AES, copies and CRCs are three fifths of it |
| aged files on hard disks | 1.4; 1.85 times | 1.44 in virtual time, **1.38** with processes | the reads' transfer takes 44% of the disks' time, and their seeks 16%. A hidden byte is freed only by copying its block |
| `publish` and `mix` over the peer | 2; 3 times | 2.5 and 2.1, without those settings | the same flat profile |
| `read` over the peer | 2; 3 times | **1.35** | it would need a third less CPU time. Sockets, the scheduler, AES, the page cache and the check of the content are over half of it |
| `get` over the peer | 1; 2 times | **0.81** | TLS is 23% for AES and at least 4% for copies. This kernel has no TLS, and package tls cannot decrypt into the caller's buffer |
| one client's `put` over 10 Gbit/s, in virtual time | 800 MB/s; the link | 998 to 1,006 on 120 disks, 837 to 853 on 72, **639 to 664 on 36** | 36 disks allow 812, with two seeks for each 4 MiB. Larger batches need more than a command's memory |
| 100 servers and 3,000 clients, over v0.3.0 | 4 times; 80% of the rate with 6 and 16 | **not shown:** on a quiet 32-core VM both versions held 960/s, the highest rate offered, in two of three alternating runs of 10 s steps | `scripts/benchmark-quiet-clients.sh 120 240 600 960`. v0.4.0 used 0.70 of the CPU time. The earlier collapse of v0.3.0 at 150/s was on a loaded machine |
| `farm` | 0.9; 1 | 1.14, not measured again | |

With 500 clients on 30 servers and 4 cores, goodput at 2 and 5 times the peak was 100% and 90%, 108% and 138%, and 119% and 123%, where 70% is required.
