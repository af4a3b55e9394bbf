# Reads beside a large commit

[Staged commits](staged-commits.md) have replaced this design. Its code is in 553f27be.

## Problem

[Admission](catalog-admission.md) keeps one large commit ahead of a small one, which meets the publishes' p99 of 500 ms. But 10,000 clones apply for 88 ms on a quiet core, and longer on a busy one.
Every read whose index is at or after that entry waits too, and the reads' limit is 100 ms. In a burst of 64 such commits the applier spends about half of its time in them.

## Options

| option | verdict |
| --- | --- |
| Stage the commit in slices, and link it in one entry | It would help commits too. But each precondition, quota and counter must hold until the link, which is a change of the whole namespace. Not built |
| Execute it in the background, and validate its reads later | Every commit changes the same counters and usage rows, so validation would always fail |
| Keep the read index below the entry, and pin the earlier view on each replica | Correct only with new rules for restarts, snapshots and changes of leader, all of them in the path of linearizability |
| **Announce it in an entry without effect, and execute it before its own entry is appended** | Kept. Raft's rules are untouched, and no state depends on whether a replica speculated |

The speculation writes to the active buffer as any command does, and only omits publishing. The undo log that already rolls back a refused commit discards it, if another entry, a sync or a snapshot comes first.
So adopting it takes no time, where merging a private buffer would have cost a quarter of the execution.

**Found in review:** events in memory are not rolled back, so a discarded speculation would have reported renames that never happened. They now wait for the entry.

## Cost

The log carries the commit twice, and other commits wait one more round of it. A follower that is slower than the leader still delays its reads by the difference.
The leader also still executes a large commit a first time to screen it. That now serves as the pause in which the small commits catch up.

## Measurements

`go test ./test/scale -run '^$' -bench LargeCommitBurst`: three replicas, two proxies, and 64 simultaneous commits of 10,000 clones.

The small load is 6,000 commits and 40,000 lookups a second. These are three alternating runs on a quiet 32-core VM:

| during the burst, ms | without speculation | with it | with it, in the 3 s before the burst |
| --- | --- | --- | --- |
| lookup p50 | 71; 52; 64 | 6.8; 7.0; 6.7 | 6.8; 6.2; 6.4 |
| lookup p99 | 658; 333; 371, and some were never started | **171; 170; 98** | 102; 65; 147 |
| commit p50 | 64; 48; 44 | 40; 37; 38 | 3.9; 3.7; 3.8 |
| commit p99 | 2,398; 241; 200 | 262; 243; 244 | 29; 19; 27 |
| the whole burst, s | 27; 24; 25 | 25; 25; 25 | |

The commits are within their limit of 500 ms, but their p99 is ten times the usual. The lookups' p99 misses its limit in two runs, as it does without a burst in this benchmark, whose first seconds are cold.
The last large commit waits 25 s, so a slower machine would exceed the default timeout of 30 s. Only staging would change that, or the commits' latency.

## On slow links

Eight sequential commits of 7.7 MB (1,900 symlinks with targets of 4 KB), on three replicas whose links send 100 Mbit/s. Single runs on a shared 32-core VM, at a load average near 100:

| | changes of leader | duration |
| --- | --- | --- |
| v0.3.0 | 1; at 50 Mbit/s, 3 | 22 s; 38 s |
| with announcements | 9; 7; 9 | 40; 35; 35 s |
| with the fix below | **0; 0; 0;** at 50 Mbit/s, 0 | 36; 39; 37 s; 64 s |

**Wrong guess:** that paced rounds kept heartbeats behind the large entry. The logs showed no election, only transfers from healthy leaders, which the node check had declared unfit.

A waiting client asks the followers who leads, and the leader offsets those redirects while the request is [pending](bugs/bug-health-4-slow-request-deposes-leaders.md). That ended when the handler returned.
But the result repeats each entry, so it needed the link for 0.6 s or more. A trace showed two rounds of 500 ms with redirects and no request before a transfer, which is the evidence that clients do not reach the leader.
A request is now pending until its large response is written. The cost: a client that is cut off in mid-response counts for the leader until the write's timeout of 30 s, as one in mid-request already did.

v0.3.0 has the same gap, and its transfers in these runs look alike. Why it hit the gap less often was not isolated. Presumably the slower follower's second copy now shares the link with the response.

These commits still took 1.7 times as long as in v0.3.0, which fits a link that carries five copies instead of three. A reference in the log was rejected, because the state, snapshots and backups would
have to keep the announced command. **The reference now exists only on the network:** the sender replaces an entry that repeats the one before it on the same link, and the receiver restores it before Raft sees it.
After a lost announcement the receiver drops the reference, and Raft sends the entry again whole. Each follower now gets 61.4 MB for these commits instead of 122.7. Its log still stores both copies.
