# The cost of a commit, small and large

**Problem.** Beside 64 commits of 10,000 files, [speculation](speculative-commits.md) left the lookups' p99 at 98 to 171 ms, and the last large commit near its timeout. The leader executed each twice. A small commit cost the applier
1.16 to 1.38 times what it did in v0.3.0, where 1.10 was allowed, and 14% of the leader's CPU time went into reading its bases before the proposal.

## Staging was not built

The plan was to apply a large commit in slices and link it in one short entry, and then to delete speculation. Each form of it failed on paper:

| form | obstacle |
| --- | --- |
| A detached directory, as for a clone | It serves only commits into a new directory. Patches, renames and removals would still need speculation |
| Write the versions and locations ahead, and the entries at the link | The link still checks, writes, logs and returns each entry, which the profile puts at about half of the work. The rows also hold the revision at which they become visible |
| Execute on a snapshot beside the applier, and validate at the link | Every commit changes the IDs, the ancestors' usage and their times. Each needs its own rule for merging, and a mistake in one makes replicas diverge |

So the work was made smaller, and then speculation was measured again.

## Less work

| change | effect |
| --- | --- |
| Level 3 charges a commit's reads inside apply | no first execution, which was 115 of the leader's 216 ms for 10,000 clones; no proposal lock, and no scan of all entries on each new leader |
| A path shares the resolved ancestors of the previous one, and usage rows are written once for a run of operations | with the above, 753,000 allocations fell to 463,000 |
| No search of Pebble below a directory that the commit has created | a fifth of the applier's samples. The prefetch could not help, because it does not know the new inode |
| A canonical path is not split again; the audit record is [a note](audit-archive.md) | splitting paths had 13% of the applier's samples, and the audit rows 11% |

`BenchmarkLargestCommit`, 10,000 operations three directories deep. The old and the new binary ran at the same moment, three times, on a shared 32-core VM at a load average of about 45. The new one also has the larger write buffers.

| ms, median | clone | create | patch | rename |
| --- | --- | --- | --- | --- |
| the applier's CPU time: before; after | 105; 56 | 72; 46 | 94; 70 | 138; 78 |
| the whole call: before; after | 299; 87 | 219; 73 | 250; 109 | 352; 111 |

Small commits, in the same way against v0.3.0's binary:

| the applier's time, relative to v0.3.0 | [before](namespace-history.md#cost) | after |
| --- | --- | --- |
| `BenchmarkStudioLog` | 1.16; 1.23; 1.38 | **1.08; 1.04; 1.08,** which is 41 to 46 µs for a publish with its renewals and purges |
| `BenchmarkCloneFile` | 0.89; 1.16; 1.17 | 1.02; 1.05; 1.05 |
| `BenchmarkCommit/batch=64`, with its purge | 1.03; 1.25; 1.15 | 1.30; 1.16; 1.18 |

"Before" is from a quiet machine, and a shared one gave kinder ratios then too. A patch in place still misses the 1.10: it writes a past entry and a change record, and deletes both. A clone now gives Pebble six new rows instead of seven:
its entry, location, version, root, change record and result. The counters and usage rows are overwritten in the write buffer.

**Wrong guess:** that 2.5 µs an operation was within reach, and would make speculation unnecessary. What remains is flat: four rows with their checksums, the result, and Go's allocator.

## Speculation stays, and a pause is needed

Three replicas, two proxies, `bench catalog` at 6,000 publishes and 40,000 reads a second, and a burst of `bench large-commit --concurrency 64`. Three alternating runs on a 32-core VM that ran nothing else.
The load itself used about 20 cores, and its reads' p99 before the burst was 13 to 29 ms in ten runs of twelve, and 64 and 130 ms in two.

| during the burst | read p99, ms | publish p99, ms | the burst, s |
| --- | --- | --- | --- |
| before | 1,100; 990; 140 | 1,300; 1,300; 410 | over 30, and 6 to 10 commits failed |
| less work, a pause, no speculation | 540; 4,000; 790 | 640; 6,300; 890 | 17 |
| less work, speculation, no pause | 9,200; 460; 240 | 9,900; 780; 370 | 10 to 13 |
| **less work, speculation, a pause** of at most 150 ms | 4,200; 70; 99 | 4,200; 150; 200 | 16 to 20 |

The first execution had also been a pause. Without one the appliers are saturated, and a follower that is a little slower falls behind for the whole burst. The cause of the runs with several seconds was not isolated; in those, small operations failed too.

The pause is now as long as the backlog allows: a burst gets 20 s in all. It follows the peak of the backlog. With the current backlog the pauses would grow as the queue drains, and by arithmetic the last commit would wait 30 s.

**At full size** (the second run behind proxies), the main job's p99 beside the burst was 340 ms for publishes and 120 ms for reads, and 380 and 140 ms without it. But a large commit took about 300 ms there, and the least pause was half of that.
So 2.1 a second were served, and 10 of 76 reached their timeout. The least pause is now an eighth.

## The bases

The leader verifies the new nodes of a write into a family whose oldest file the user may not write. To find those it read the lease, the base's two rows, the family's origin and its path, for every commit.
Now a root without nodes needs no read, the family comes from the new root, and the lease and the base are read only for a write that is foreign. What remains is the origin, which is cached, and its path.
