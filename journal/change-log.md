# The change log: finding one subtree's changes, and serving 10,000 followers

**Problem.** "What changed?" was an `ls -r` of 26 s. At 6,000 commits a second, six hours of log are 130 million records, so reading one shot's changes must not scan them, and
commits had no budget left for an index (see [namespace-history.md](namespace-history.md)).

## The index

| option | rows for each commit | why not |
| --- | --- | --- |
| scan the log | 0 | measured below: about 1 µs for each change of the cluster, so minutes |
| a row for each ancestor | about 6 | by count, half again a commit's rows |
| a row for the parent directory | 1 | a reader merges every directory that is or was in the subtree |
| key by (time bucket, path) | 0 or 1 | a large subtree must sort each bucket; renames and ancestors need more rows |
| a Bloom filter for each range | 0 | a shot with one change in every range reads everything |
| **postings for each range, built by the leader** | 0.01 at the peak | chosen |

Only the first and the last were built. The leader hashes each path's prefixes outside the applier and logs the result, so replicas only store 128 rows for each range.
Keys are hashes of paths and not inodes, because `log PATH` means the path at the time, also after its directory was deleted or replaced.

`BenchmarkReadLog`, one million changes in 280 shots, on a 32-core VM that ran nothing else, as the mean of two reads:

| path | changes | scan | index |
| --- | --- | --- | --- |
| a quiet shot | 11 | 966 ms | 1.8 ms |
| a busy shot | 3,642 | 858 ms | 61 ms |
| the show | 1,002,522 | 944 ms | 1,157 ms |

A busy shot's records are each in another block of the table, so one costs as much as scanning 17. The first reader sought every record, which made the whole show 5 times slower than a scan; it
now scans across short gaps. It uses no `Get`, because after one the replica would copy every new record into its row cache. A reader still scans 1/128 of the index for each component of its path.

## What a restricted reader sees

The rule "a grant for the path then and now" alone breaks a reader who resumes: after `mv /a/f /a/g; mv /a/g /secret/g` the first rename is hidden, and their copy keeps `/a/f` for ever.
So a removal counts as a fact about its directory, and a hidden rename still removes its source. A directory's move above the requested path is projected onto that path through the past entries.
No row has a state from the middle of a commit, so there a removal is reported whenever an earlier change could have created the path. It may name a path that never existed, which harms no copy.

A move across the edge of the requested path is an addition or a removal, as at the edge of the grants, so that every path in the output is below the requested one.

A record's time is the running maximum, so that a binary search works. A leader whose clock is a year ahead would freeze the displayed times, so a clock that is over a minute behind is stored beside it.

At first `--since` silently omitted the commits before `upgrade finalize`, because nothing records that moment. The last of those commits is what matters, and the audit log has its time.

## Followers

- **Each follower reads the catalog when its shot changes:** by arithmetic, 10,000 followers of 280 shots at 6,000 commits/s make up to 200,000 reads a second.
- **The proxy filters the whole log:** it would need every user's grants, fresh.
- **One long poll with all feeds:** a new feed waits for the poll in flight, or cancels it.
- **Two steps, chosen:** the keys of the new changes, which depend on no feed, and then one request for the feeds that have one of them.

The first step began as a long poll. A client abandons a follower that is silent for 60 ms, so it is a plain read every 30 ms, which also deleted the waiting code.
A proxy sends it to a follower, so the leader serves only its read barrier.

`BenchmarkFollowers` ran three replicas, two proxies, the writers and 10,000 followers with 10,000 different feeds, all on that one VM, for 3 s a row. Every follower received every commit of its shot once.
A time limit ended the run before the second pair at the peak.

| offered | followers | commits/s | commit, median and 99% | leader's CPU for a commit | delay of a change, median and 99% |
| --- | --- | --- | --- | --- | --- |
| 3,000/s | 0 | 3,002; 2,976 | 2.1, 4.5; 2.1, 5.1 ms | 449; 446 µs | |
| 3,000/s | 10,000 | 3,004; 3,004 | 2.5, 8.5; 2.4, 9.9 ms | 536; 642 µs | 23, 41; 23, 40 ms |
| unlimited | 0 | 29,345; 28,943 | 8.2, 19; 8.3, 20 ms | 127; 132 µs | |
| unlimited | 10,000 | 20,499 | 10.8, 44 ms | 153 µs | 60, 198 ms |

The 100 ms hold at the studio's rate, and not at the peak. **A cost of under 5% is not shown.** At the peak the proxies and followers, which deliver 100,000 changes a second, share the cores with the catalog, and the same two proxies carry the commits.
The leader's figure is no measure of the followers' work either: on a shared VM it fell from 472 and 528 to 394 and 343 µs when they were added. Its counters showed no request for them. Each other replica served 66 a second, and
spent 4% of the time in the 33 that filter the feeds. A run with the followers and their proxies on other machines has to settle this.

## With 64 proxies

Two proxies hid a cost that grows with their number: each makes its replica decode and hash every record twice. A replica now keeps the newest 16,000 changes decoded, with their keys, and indexes only the keys that a request's feeds have.
`BenchmarkFeedRound` is one round of 16 proxies at 6,000 commits a second. It took 13.1 ms before and 1.7 ms after, in single runs on a shared 32-core VM: 0.44 and 0.06 of a core on each of four followers.

A round also covered at most 4,096 changes and was always followed by its pause, so each commit of 10,000 files delayed all followers by 60 ms more. A full round now has no pause.

`bench follow` times the delivery from other machines. With 1,000 followers and 1,000 commits a second on one VM at a load average of 100, the last of five followers had a change 26 ms after its acknowledgement, and 44 ms at the p99.
