# The live mount's cache of directories

## Problem

Each name of each system call was a catalog request. A USD shot of 1,000 assets made 132,033 of them through v0.3.0's mount, warm or cold. v0.2.0 had cached names for
100 ms, and overwrote an archived file after a directory swap, so the cache had to be coherent.

The starting point was an explicit-state model: marks in the replicated state, a declined entry, revocation before the commit applies, and one short lease for all of a mount's copies. It had one directory for each
commit, one proxy, ordered streams, and no grants, own writes or eviction. It had also rejected applying at once and delaying the acknowledgement, which gives a stale read after a third client's read.

## Where the implementation differs from the model

| decision | alternative, not built unless stated | reason |
| --- | --- | --- |
| A guard derives the changed keys from the undo log of every command, and `Propose` repeats a declined one | checks in the one write path of entries, and a retry in each service | commits, merges, clones, rollbacks, purges and grants are all covered, and so is the next command that somebody adds. Snapshots and rollbacks were written at the same time, and needed no change |
| The marks are removed by an entry of their own, fenced by a logged term | the second proposal removes them | concurrent commits share one removal, and no command needs a new field. It costs one more log entry for each revocation |
| Requests and responses; each response has all unconfirmed invalidations | ordered streams | the transport has no streams, and a lease can still not overtake an invalidation. The model's two mutants with reordered streams become one |
| The proxy keeps subscriptions, and no copies | it shares listings among mounts | each user sees another listing. The price is one follower read for each mount and load, and a second one for the proxy's first |
| Keys for a directory's location and for a user | only directories | found on paper: a call in a working directory names no ancestor, so a removed or moved ancestor, or a changed grant, would not reach its copy |
| All of a directory's attributes belong to its own copy | only its times | the guard then compares inodes and no attributes. A lookup of a subdirectory needs that one's copy, which the walk needs next anyway |
| Only an invalidation ends a subscription | the holder releases evicted keys | a release can be reordered with the next subscription to that key. A session that exceeds its limit is closed instead |
| A declined command reports its unmarked keys too | only the marked ones | a mount that walks the directories of a large commit makes it meet a new mark at each attempt. That mutant is tested |
| A call renews a lease that is half over | a timer | an idle mount sends nothing |

**`open` still asks the catalog.** It is one of the two round trips of a small file, and all of a warm shot's 4,001 requests. In return the content that a program reads depends on no clock, and a writer learns
its quota. A cached entry therefore has no write access, and must not erase that of the open.

**The kernel caches no name.** Linux 6.16 can invalidate all names of a mount without blocking, which makes the usual case exact. A paused mount cannot do that, and a timeout starts when the caller's thread installs the reply, so a pause of the whole machine would still
give a stale read. The mount's handling of `..` also needs each lookup. What remains is a round trip through the kernel for each name, which is now the largest cost.

## Cost for commits without mounts

`BenchmarkGuard`, on a shared 32-core VM: 25 ns for each command while there is no mark, and 1.0 to 1.2 µs with 100,000 marks on other directories, against about 38 µs to apply a publish. Neither allocates.
A directory that has changed in the last second gets no mark. With a commit every 3 s beside a reading mount, which defeats that rule, the leader's doubling refusal leaves at most 15 of 100 commits declined.

## Prefetch

Over a slow link, each of an asset's four directories would cost a round trip. A request adds up to 8 small directories below the requested one, and the number of siblings doubles with each miss under one parent. One path prefetches no sibling,
so a single `stat` marks at most a few directories that nobody reads. The shot's 4,000 directories take 17 loads.

## A mount's own commits

With only shared copies, a directory in which the mount writes is busy, and so uncached. Lookups at the catalog, in one run each:

| work | v0.3.0 | shared copies | owned after 3 commits | owned after 5 misses, and new directories count as written |
| --- | --- | --- | --- | --- |
| `rm -r` of 300 files | 310 | 306 | 8 | 8 |
| `cp -r` of 300 files | 1,213 | 766 | 338 | 4 |
| `rsync -a` of 300 files | 3,032 | 3,021 | 618 | 308, of which 300 are opens |
| `rm -r` of 300 files in 200 directories | 2,220 | 731 | 333 | 429 |
| `cp -r` of the same | | | 3,252 | 836, and 208 loads |

Counting commits missed the parent in which `cp` had made one directory: it stayed busy for seconds, and was on every path.

| option for keeping the copy | judgement |
| --- | --- |
| the client derives the changes from its operations | not built: it would need the server's times, the implicit parents, and the directory of a path that names a file's inode |
| one mark, which has an owner | not built: readers would be refused for as long as it stays, or a subscription would have to revoke |
| every load of a mount that writes is owned | not built: render nodes that write frames would compete for the shot's directories |
| a second key for each directory, and the written rows in the result | chosen: the shared protocol is unchanged |

A tree of tiny directories gains least. `rm -r` revokes each directory that its own listing has marked, which costs two more log entries for about seven lookups that it saves.

## Results

`scripts/mount-reads/benchmark.py`, three runs that alternated with v0.3.0 on a 32-core VM that ran nothing else. Each had its default development cluster, which now has two proxies. CephFS's figures are from an earlier run of the same calls on such a VM.

| measure | v0.3.0 | with the cache | ratio of the medians |
| --- | --- | --- | --- |
| shot, cold, s | 15.41, 14.64, 16.89 | 2.65, 2.84, 2.45 | 5.8 |
| shot, warm, s | 16.68, 15.12, 16.26 | 2.51, 2.45, 2.25 | 6.6 |
| its requests to the replicas, cold | 132,033 | 4,093, 4,096, 4,090 | 0.7 for each file |
| `stat` at depth 8, ms; CephFS 1.07 | 4.17, 4.62, 4.53 | 0.42, 0.36, 0.36 | 12.5 |
| `ls -l` of 10,000 files, s; CephFS 5.3 | 5.48, 6.14, 5.65 | 0.81, 0.71, 0.76 | 7.5 |
| write of 1 GiB, s | 5.30, 1.61, 1.73 | 1.84, 1.66, 1.75 | 0.99 |
| cold read of 1 GiB, s | 0.68, 0.52, 0.58 | 0.57, 0.60, 0.56 | 1.03 |
| 50 assets over 30 ms with 8 threads, on a busy VM, s | 85.3, 83.3, 84.2 | 4.50, 5.48, 4.41 | 19 |

**The aim of 10 times is missed on loopback.** It would be 1.5 s, of which USD itself takes 0.7 s. The shot still makes 132,000 lookups through the kernel, at 45 µs each for one thread, and 16,000 of them in a phase that has only one. That is 0.7 s, before
1,000 sequential reads. In the mount's profile, reading requests and writing replies are 45% of the CPU time, opens 11%, and the cache 5%. Only names in the kernel's cache would change that.

| change after the first profile | share of the mount's CPU time before it, in a loop of `stat` |
| --- | --- |
| the caller's working directory is read from `/proc` only above a directory that has been entered or opened. A mount with `--allow-other` cannot tell, and still pays | 16% |
| no clone of a directory's attributes, and no `path.Join` | 5% for the clone |

Two ideas were not built, because the slow link already exceeds the aim: starting a small file's download during its `open`, which would save one of two round trips, and fetching all of a small file at its first read, which would save 1,000 of the shot's 5,000 gets.

With a disk cache, a client loaded a cold file's tree nodes one by one. It now uses the proxy's walk from the first node that the disk lacks, without the data: a patched version has new nodes above blocks that the disk may have. That is two round trips at any depth.

## Tests

`test/mountcache` compares each answer with the catalog's states during its call. The scenarios passed at their first run, which showed nothing until the mutants ran. Of the model's 31 mutants, 5 concern kernel timeouts, which stay 0, and two
are one here. The other 25, and 15 for the rules that the model lacks, each fail a test. Four survived at some time:

| mutant | why |
| --- | --- |
| `subscription-without-mark` | no scenario delayed the mark's log entry. One does now |
| `creation-ignores-mark` | a creation also changes the directory's times, so the rule is there twice. The mutant now removes both |
| `lease-starts-at-grant` | only random schedules had caught it, until a change to the polls altered them. It has a scenario now |
| `renewal-extends-deadline` | my mutation changed a deadline after the wait had read it |

Random schedules failed for 3 of 500 seeds when owned copies were added. The harness had sent a mount's commits as the administrator, so their results had entries that the mount's user could not see. As that user, 700 seeds pass.
The simulation kills a process by a panic in its waits, which crashed code that had released a mutex around one; `sched.RunUnlocked` takes it again.

Most tests of the mount finish within a second of creating their files, and so never use a copy. `run_eager.sh` builds with a quiet period of 0 and refusals of milliseconds. With that build:

| test | result |
| --- | --- |
| `test/mount`, with the exerciser and the differential test, before and after owned copies | passes |
| 57 reproductions of v0.2.0's bugs in the mount and its applications, before owned copies | none shows |
| OpenAFS's `fsx`, twice 10,000 operations, beside `ls -lR` on a second mount | passes, with 354 revocations |
| 8 of `stress-ng`'s file system stressors, and six processes of random namespace calls on two mounts | pass, with 1,867 revocations. `fsstress` was not available |
| `test/mounthistory`, all programs and faults, 100 s | 18,981 events, no violation |

With the default periods, `change` and `watch` ran for 100 s with two proxies and for 100 s with none, under pauses, partitions and killed nodes: 3,540 and 4,638 events, and no violation. The second run reported a mount that
was killed while its host was cut off, and so could not start again. A mount that ignores invalidations gives 431 stale reads in 15 s. **A proxy that confirms without waiting for its mounts was not detected** in 60 s: that needs a commit within 200 ms of a
mount's isolation. Only the simulation covers such windows.

On a busy VM, eight commits to directories that a stopped mount had cached took 200 ms, and then 4 to 12 ms each. Beside the running mount they took 7 to 21 ms, and without a mark 4 to 15.

One stale answer remains by choice. A lookup checked its directory's execute bit at most every 100 ms, which a working directory notices. It now checks a cached directory each time. For a busy one that would double the requests; `Lookup` could return the parent's mode instead.
