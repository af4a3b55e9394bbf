# Snapshots: searching for a holder when a row is purged

**Problem.** A shot could not be put back as it was on Tuesday. `clone -r` took 11 s for 500,000 entries and counted against the quota. Past rows existed
([namespace-history.md](namespace-history.md)), but only for `retention`. The targets were 10 ms for a snapshot of a million files, and 5% of a commit for 10,000 snapshots.

The design was model-checked: a snapshot is an inode and a revision, and the purge of a past row first walks up its ancestors of that time.

## Where the code differs from the model

| decision | reason |
| --- | --- |
| A snapshot's ID comes from the sequence of versions, and a lease pins it like one | the session, the renewal and the reference counts needed no new field. The model protects only single calls, and a mount holds a snapshot for days |
| One row lists a directory's snapshots, and no seek finds them | a point read goes through the row cache, and an iterator does not. It limits a directory to 4,096 of them |
| The tree of names has its own copy of each location | the model keeps purged locations for it, with a flag that every reader of locations would have to know |
| Readers' snapshots are searched in a second pass | otherwise a reader is charged for what a writer's snapshot holds anyway |
| A deleted directory's entries are copied only if they are held | the model copies them and purges the copy |
| One file is cloned or restored by the client, from a pinned version | the commit command gains no operation |
| A snapshot needs a grant at its directory's path then, too | otherwise moving a directory publishes its history, which the catalog already prevents for versions |
| Only its user or an administrator removes a snapshot | a writer who can destroy the data should not also be able to destroy everyone's way back |

## The cost of commits

`BenchmarkSnapshotOverhead` replays the studio's log on four catalogs in turn, and compares the applier's CPU time. Two have no snapshot, which shows the noise. The others start with 10,000 and
add one for each 2,000 publishes. In *elsewhere* none is above the written files. In *covering* 1,000 are of `/show`, so the first patch of every file is held.

| step | control | elsewhere | covering | machine |
| --- | --- | --- | --- | --- |
| as in the model: read each row's start, and walk | 0.98 | 1.48 | 1.64 | shared 32-core VM |
| starts in the record and the version, a walk without allocation, sums written once a batch | 0.99 | 1.06 | 1.10 | the same |
| no read of a directory's snapshots if its parent counts no child; median and range of six runs | 1.01 (0.97 to 1.04) | 1.04 (1.00 to 1.10) | 1.08 (1.05 to 1.12) | 32-core VM that ran nothing else |

I expected the walk to be the cost, as the design did. It was the rows that a purge had never read before: the past entry, the version's root and the file's location, each a miss
in the row cache. The second step's three changes were not measured apart; the first profile has 9 of the purge's 22 s in that cache's misses. The third step is within the noise.

**So the 5% is met, narrowly, only where the snapshots are elsewhere.** What remains there is two cached reads for each directory and batch, about 1.5 µs a publish. Where they cover the files,
an estimated tenth of the publishes also write about six rows that hold them. A cache of directories that outlasts a batch would remove the first part, but every rename and its rollback would have to invalidate it.
These are shares of the applier, which is a part of a commit's cost; the commit rate of a cluster was not measured. Without snapshots, a command reads one absent row, and a version has 4 to 8 more bytes.

**A later run showed 1.17 for both loads, and that was the benchmark's fault.** Each snapshot has an audit row, and one trim deletes one page of them. The leader repeats its trims, and the benchmark made one in each epoch.
So its archive never caught up, and every purged change record became an audit row. A profile by load found it, after a first guess (the prefetch was off) had changed nothing. The benchmark now trims as the leader does, and prefetches.
The directories' lists of snapshots now stay decoded, which by the profile gains under 1%.
One run then gave 0.99, 1.05 and **1.08,** at a load average above 200.

## What a snapshot is charged

| measure | fails for |
| --- | --- |
| the size of each held version | hourly snapshots of a 300 GB file with small patches count 7 TB a day, and its quota refuses writes |
| what the version's successor displaced | a patch of one byte, followed by a rewrite, hides the whole file |
| a comparison of trees | it reads blocks, so it cannot run in the applier |
| **what was displaced from it and from the later purged versions, up to its size** | chosen. It overstates a deleted clone, and a save by rename, whose shared blocks the catalog does not know |

These were compared by reasoning. `TestHeldBytesCountWhatWasDisplacedAndBoundAQuota` has the cases. The charge goes to the quotas above the file's last path, and not the snapshot's, so a snapshot of `/` counts too.

## `diff -r`

The log names the changes, but a snapshot outlives the log. The rows that a snapshot holds do not list its changes either: an addition ends no row, and a row may be assigned to any other snapshot that has it.
A mark on each ancestor at commit time would cost commits a read for each level. A kept row for each changed name would leave two rows for each temporary file. So the purge of a held entry marks its
ancestors' locations, at most once for each new snapshot, and a marked directory is read whole. One old change in a directory of a million files therefore costs a scan of it.

Each page is computed without state, so it reads the log again. Renames are found from the locations, and only if both roots are one inode: that also spares a rollback's million entries two reads each.

## Timings

Once each, through the command line, on a `dev up` cluster with three replicas, on the shared VM at a load of 50 to 60. `stat` of a live path took 24 ms. The large tree has 993,023 entries. Each had two changes after the snapshot.

| command | 10 files | a million |
| --- | --- | --- |
| `snapshot create`, `ls`, `schedule`, `rm` | 48, 29, 37, 43 ms | 42, 33, 35, 41 ms |
| `CreateSnapshot` in Go, median and 99% of 1,000, at a load of 115 | 8.2, 28 ms | 8.6, 30 ms |
| `stat --snapshot`, `get --at` of one file | 38, 66 ms | 45, 50 ms |
| `diff -r --snapshot`, `--at` | 48, 28 ms | 43, 26 ms |
| `diff -r` of two clones, and after a rollback | 35, 46 ms | 3.4, 3.2 s |
| `ls -r`, and with `--snapshot` | 33, 45 ms | 10.1, 9.7 s |
| `clone -r --snapshot`, `restore -r --snapshot` | 51, 59 ms | 12.3, 12.3 s |
| `purge` of what the rollback replaced | 42 ms | 99 s |

A rollback takes time in proportion to the tree, even for two changes. `purge` is the worst gap. Its walk sought three times for each name and now reads ahead, but a second run at a load of 140 showed no gain (35 s against 36 s for
192,000 of a million files). `BenchmarkPurge` now has 29 µs of CPU time for a file, half in the scan and half in the applier, and no large item. It still proposes one batch at a time, because a file's versions must be retired in order.

## Tests

`TestSnapshotsMatchCopies` compares every snapshot, time and diff with full copies, and requires that exactly the snapshots' rows remain. It passed 2,500 schedules of 60 steps, and runs 100 in CI. It found one fault, an
older one: a quota's row that `purge` had reset was never deleted. A directed test found what it had missed: a directory that one commit creates, moves snapshots into and renames left their names behind.

Each of the model's 30 mutants was applied to this code by an overlay, and fails a test of the package. The oracle alone catches 25. Directed tests catch `search-not-resumable`, `purge-trusts-scan`, `purge-skips-R4`, `purge-skips-dirty-row` and
`purge-skips-R8`. Two have no exact counterpart here: `snapshot-holds-whole-trash-entry` became a deleted directory's entries starting at revision 0, and `purge-deletes-named-location` overwrites the copy in the tree of names.

Of ten further mutants, four survived at first. Three got tests: a fast path that ignores a directory's move, which would lose data, a diff that trusts a mark which a move has dropped, and `purge` of a version that is already held.
The fourth lets a record release a version that `purge` has taken over. I found no effect: its retention has passed by then, and a second search stores the same row.

The simulation ran 112 seeds with snapshots, rollbacks, purges, the log and directory moves. Two failed, neither in that code: a commit that held a turn panicked after a failed upload, and
the simulated operator never resumed collection after `trust-disk`, because it waited for a proxy whose removal had been lost. The history checker found no violation in one run of 45 s with 24,453 events, 105 of them snapshots.
