# Block store: the write path

**Problem.** Six stores share one disk and must take 80 to 90% of its sequential write rate, while leaving the CPU to
hashing, TLS and reads.

**Design.** Puts that arrive during a write form the next group, and one of their callers writes it with one
`fdatasync`. There is no writer goroutine and no timer. A group is padded to a page, so no page is rewritten and a torn
write cannot damage an acknowledged record.

`BenchmarkPut`: six stores in one process, 64 writers, about 1.2 GB a run, on an 8-core VM shared with other work (load
average about 10). `dd` with direct 4 MiB writes gave 1.1 GB/s just before. A publish is four 64 KiB blocks and three of
10 KiB. The first two rows alternated; the third ran four minutes later, so its rate is not comparable.

| variant | publish, MB/s | CPU per publish, µs | 4 MiB, MB/s | CPU per block, ms |
| --- | --- | --- | --- | --- |
| buffered | 855, 975, 943 | 1,006, 933, 881 | 1,103, 1,141, 1,285 | 14.4, 14.5, 13.0 |
| direct, pooled staging buffers | 917, 995, 989 | 421, 402, 427 | 1,027, 1,049, 1,075 | 4.3, 3.6, 3.8 |
| direct, one staging buffer per store | 1,327, 1,138, 1,252 | 233, 240, 230 | not measured | not measured |

Direct I/O was chosen for its CPU cost. Buffered writes were 7 to 20% faster with 4 MiB blocks; that variant is the same
code without the call of `requestDirectIO`. Reads stay buffered, so the page cache holds popular blocks and coalesces
concurrent reads: 187,000 cached 64 KiB gets a second, at 40 µs of CPU each. The first read of a new block goes to the disk.

**Wrong guess.** The shared buffer pool looked right for staging. Groups come in so many sizes that it allocated about
100 KB per put; with one buffer per store it is 18 KB.

**Not tried yet.** A second group in flight.
Filling a store with millions of 1-byte blocks took 20 to 25 µs a row, which has not been profiled.

## One replica buffered, two direct

Direct writes make every first read go to the disk. Readers now prefer one member, and only it writes through the page
cache (338c164). Setting `ExpectsReads` to a constant gives the other two columns. Rates are single runs of 3 or 4 s on 8
cores of a quiet 32-core VM, without TLS; CPU times are from the shared VM.

| | all direct | one buffered (chosen) | all buffered |
| --- | --- | --- | --- |
| `publish`, 64 KiB, per s | 2,105 | 2,054 | 2,022 |
| block servers' CPU per publish, ms | 2.0, 2.7 | 2.7, 3.0 | 3.6, 3.5 |
| block servers' CPU per read, µs | 155, 199 | 138, 172 | 143, 142 |
| `read`, per s | 26,917 | 35,776 | not measured |
| `mix`, publishes per s | 1,024 | 1,294 | not measured |
| `get`; `publish`, 4 MiB, MB/s | 5,204; 782 | 5,779; 702 | not measured |

## Punching or compaction

Commit 6591944, which the next one reverts, never punches and keeps the same bound on waste. One 15 s run of `studio`
with TLS each: compaction alone gave 563 publishes/s at a p99 of 234 ms, punching 583 at 173 ms, and paused GC 669 at
153 ms. The first two rates are within the noise, and 15 s is short of a steady state. Punching stays because it copies
nothing and needs no free space.

## Recycled segments, and punching again

Commit 70dcded, which the next one reverts, keeps up to 16 empty segments and overwrites them. `BenchmarkChurn` writes 7 GB of publishes
to six stores that sweep and reclaim meanwhile, on 8 cores of a quiet 32-core VM. Either every put dies at its first sweep, or a quarter
survives three more. The runs alternated, and the figures are MB/s of puts.

| segments | reclamation | none survives | a quarter survives | CPU per put in that case, µs |
| --- | --- | --- | --- | --- |
| growing (chosen) | punching (chosen) | 1,649; 1,242; 1,232 | 1,445; 1,194; 1,057 | 236 to 264 |
| recycled | punching | 1,561; 1,676; 1,658 | 1,198; 1,033; 1,027 | 235 to 258 |
| growing | compaction alone | nothing to compact | 750; 646; 690 | 555 to 578 |
| recycled | compaction alone | nothing to compact | 964; 876; 825 | 521 to 555 |

Recycling gains a third in the median when whole segments die, probably because this disk's discards compete with writes. Versions die
one by one, though, and a punched segment has nothing left to recycle. To have spares, a store must compact, which copied half a byte
for each byte put and doubled the CPU time. Spares also hold 1 GiB per store, and overwriting would break the reads that are sent
straight from the page cache. `publish` deletes nothing, so it would never have a spare.

## Why `publish` slows down after 10 GB

It is the VM's disk. `fio` alone shows it: six writers of direct 1 MiB with `fdatasync`, in this order on one 32-core VM.

| pattern | MB/s in intervals of 2 s |
| --- | --- |
| overwriting 1.5 GB, 45 GB in all | 1,781, then 2,223 to 3,050 |
| growing files | 1,908; 2,146; 2,027; then 430 to 523 for 24 s |
| overwriting 18 GB of those files in place | 2,374; 2,774; 1,217; then 551 to 860 |
| growing files, after deleting everything | 2,215; 2,742; 1,995; then 512 to 555 |
| growing and unlinking 256 MiB files | 1,209 to 1,397 throughout |

The rate falls after 12 to 14 GB of distinct blocks, whether they are new or reused. That fits a write-back cache of this size on the
host, in front of a device of 0.5 GB/s. The guest's page cache is not involved, and its ext4 has no journal. So the sustained limit of
`publish` here is about 620 a second, and reusing space helps only a working set that fits in that cache.

## CPU time of puts and of GC

Shares of the block servers' CPU time before these changes, on the shared 8-core VM. No change was timed by itself, because each is below
that machine's noise.

| work | `publish` | `studio`, TLS | change |
| --- | --- | --- | --- |
| `write` and `fdatasync` | 37% | 15% | none |
| looking up the keys of a put | 6% | 4% | skipped if the transaction exceeds all that the replica has from its lease |
| index compactions | 4% | 4% | one flush per sweep instead of two |
| reading nodes for the marker | 5% | 1% | from the replica that caches them (gc-marking.md) |
| sweeping | 2% | 2% | none |

Afterwards, closed-loop `studio` with 256 MiB files and TLS gave these publishes/s in alternating runs of 12 s:

| machine | GC running | GC paused | block servers' CPU per publish, running over paused |
| --- | --- | --- | --- |
| 8 cores of a 32-core VM with a busy host | 538; 465; 551 | 394; 485; 622 | not meaningful |
| the shared 8-core VM | 365; 409; 371 | 341; 382; 373 | 1.08; 1.09; 1.06 |

The rates differ by less than the noise. The block servers use half of all CPU time, which puts their part of GC at about 4%.

## Memory

Most of the heap was pooled request buffers, and Go lets it grow to twice its live size. A fixed soft limit would make the runtime collect
without pause during a large sweep, so the limit is the budget or 1.25 times the live heap, whichever is more. With a 32 MiB cache, the
six servers peaked at 230 to 244 MiB under `publish` at 3,500/s, and at 227 to 258 MiB under `studio` at 3,000/s on 32 cores. Both are
over three times the rate that was served. About 25 s after those loads, nine of the twelve held 44 to 63 MiB, and three still 90 to
148 MiB. A pooled buffer survives one collection, so an idle server now runs two. In one more run of that `publish` load, the
servers peaked at 203 to 252 MiB, and held 43 to 51 MiB 40 s after it.
