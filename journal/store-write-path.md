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

**Not tried yet.** Recycled segments; a second group in flight; reusing one index iterator for a group's lookups.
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
