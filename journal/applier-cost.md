# The cost of applying the log

**Problem.** One goroutine applies the log. At full size it took 70 to 85 µs for each publish, so it was half busy at 6,000 a second, and a follower with stolen cores could not keep up.
The rest of the storage took three times as much on other cores.

| a follower's cores at 6,000 publishes a second, from 10 s profiles of two full-size runs | before | after the changes marked * |
| --- | --- | --- |
| applier | 0.42 (mean of four), up to 0.51 | 0.33 to 0.44 |
| prefetch of purges | 0.35 | 0.09 to 0.11 |
| prefetch of commits | 0.22 | 0.12 to 0.15 |
| compactions | 0.65 | 0.18 to 0.27 |
| moving write buffers to Pebble | 0.16 | 0.09 to 0.12 |

The hosts differed, and so did the commit's own code. "Before" is one follower, except for the applier.

## Where the applier's time goes

**Wrong guess:** that it is point reads. With the prefetch they are 2% of it. A publish, with its share of renewals and purges, makes 38 reads and 30 writes of rows, at about 0.6 µs each with the code around them.
A third of the time is cache misses in hash tables, 12% allocation, 13% decoding. Commits take 55%, purges 24% and renewals 12%. No function has more than 16%.

## What was tried

`BenchmarkStudioLog` on a shared 32-core VM at a load average of 50 to 100, with the variants running at the same time. Differences below 5% are within its noise.

| change | applier | whole process | kept |
| --- | --- | --- | --- |
| * huge pages for the write buffers and the row cache | −5%; −6% | −5%; −7% | yes |
| huge pages for the whole heap, requested by polling `/proc/self/maps` | −8%; −13% | −6%; −9% | no: it fights Go's scavenger |
| loading a key's slot in all three hash tables before searching any | 0 | −2% | no |
| * write buffers of 128 MiB instead of 32 | −5% | −13% | yes |
| * a Pebble file for each table | −1% | −4% | yes: a third of the bytes now enter the last level without a rewrite |
| no compression, and a base level of 256 MB | 0 | −4% | no: 1.7 times the disk |
| * a row cache of half the block cache's size instead of a quarter | not measured alone | | yes |
| prefetching each purge once, and sorting no keys above a scan's range | +1% | −3%, and 14% fewer allocations | yes |

Three stalls were removed by reading the code, and not measured: the applier cleared each new buffer's table and chunks itself, and it and every lookup waited while the row cache grew its table.

## What stands in the way

At 40 to 55 µs, the applier saturates at 18,000 to 25,000 publishes a second on these cores, and at half of that on a VM that loses cores.

- **Parallel execution** would validate each command's reads and copy its writes on the applier. Those are the cache misses, and every commit conflicts on the ID counter and the root's usage. By the profile it gains 40% at most. Not built.
- **Reads that skip the applier** unless a pending commit names their file would not move the p99: with Zipf popularity, a third of the reads conflict with 100 pending commits, by arithmetic.
- **Handing the prefetcher's decoded command to the applier** would save at most 5%.
- **While a cycle marks,** a purge reads and rewrites the version's root and queues its deletion, which makes 10,000 task rows a second of 6,000 publishes. One task for each batch would save about a tenth of a purge.
- `BeginCycle` reads 10,000 leases in about 36 ms.
- Purges lag their commits by the retention, so a replica works on for that long after the load ends: 1.5 to 2.4 cores in the following 25 s, with the other services.
