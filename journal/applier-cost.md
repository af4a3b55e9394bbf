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

## With 300 million versions

A forced clone of one random file over another reads 3 rows that no cache has, and writes 11. Its purge reads one and writes 5. On a 32-core VM the applier took 35 to 38 µs for both, and was the limit once
[point reads](catalog-point-reads.md#reading-the-files-directly) were cheap. **Roofline:** those 20 rows are about 2 KB to encode, checksum and copy, and about 25 dependent cache misses of 130 ns: 6 µs, or 160,000 commits/s.

| change | gain by itself | how it is known |
| --- | --- | --- |
| The commands of a round prefetch their purges in parallel. One did, and the others skipped theirs | 8% of the applier was reading the disk for purges | profile before; no such reads in the top of the one after |
| Counters in an array; requests decoded by the prefetch; keys published once a batch; a lease's closed set decoded once | 4 to 15% together | `BenchmarkCommit` and `BenchmarkStudioLog`, running at the same moment at a load average of 90. Not measured apart |
| A batch's proposals are answered on another goroutine if the next batch waits | about a fifth of that goroutine's time | profile before. With twice the requests in flight, the rate rose from about 29,000 to 35,000 |
| Huge pages for the whole heap, by advising one large object at the start and freeing it | 3 to 6% of a lookup's CPU time; nothing visible for commits | see below |
| A long scan lists 64 keys of a write buffer at a time | at most 3% | profile before. It was not timed alone |

**Huge pages were no regression.** The same binary (22685e15) alternated with and without them (`PR_SET_THP_DISABLE`) on a quiet host. Without, a lookup took 81, 79 and 80 µs, and the applier 41, 33 and 32.
With them, 75, 75 and 73, and 28, 30 and 31. The earlier fall from 16,173 to 10,330 commits/s followed the time that the VM waited for its host: the unchanged code made 22,800 on a quieter one.

Against v0.3.0, alternating on a 32-core VM that ran nothing else (a868b156):

| the applier's µs | v0.3.0 | now | ratio of the medians; 1.10 is allowed |
| --- | --- | --- | --- |
| `BenchmarkStudioLog` | 31.3; 37.4; 34.0 | 35.2; 43.4; 37.7 | **1.11** |
| `BenchmarkCommit/batch=64` with its purge, which has no prefetch | 14.9; 16.5; 12.9 | 17.5; 20.2; 16.3 | **1.18** |

**Wrong guess:** that the second row's changes would close this gap. On the loaded machine they gave 0.90 and 1.04 to 1.14, and as before a loaded machine is kinder. Level 3 has also gained other work for each commit since.
A patch writes and deletes a past entry and a change record, which are a tenth by themselves.

## What stands in the way

The profile is flat: 26% resolving paths, of which half is cache misses; 16% allocation; 11% writing rows; 10% encoding; 5% checksums; 10 to 30% purges. 60,000 commits/s need 16 µs.

- **Executing commits in parallel** was not built. A row holds its commit's IDs, so a worker would have to predict the counter, and one refusal would void all later predictions. The applier would still validate 6 rows,
  copy 11, and run the lease, the change record and the purges: about 60% of today's time. That is 50,000 a second, at more CPU time in total.
- **Handing decoded rows to the applier** would replace its misses in the row cache by misses in another core's cache. By the profile it gains 8%.
- **Fewer rows** are the remaining lever: a superseded version's row is rewritten although the past entry has the same fields, and a root is stored twice. Either changes every reader of history, snapshots and GC.
- **Reads that skip the applier** unless a pending commit names their file would not move the p99: with Zipf popularity, a third of the reads conflict with 100 pending commits, by arithmetic.
- **While a cycle marks,** a purge reads and rewrites the version's root and queues its deletion, which makes 10,000 task rows a second of 6,000 publishes. One task for each batch would save about a tenth of a purge.
- `BeginCycle` reads 10,000 leases in about 36 ms.
- Purges lag their commits by the retention, so a replica works on for that long after the load ends: 1.5 to 2.4 cores in the following 25 s, with the other services.
