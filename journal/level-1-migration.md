# Leaving feature level 1 behind

## The problem

v0.3.0 ran at levels 1 and 2, at the cost of 82 checks of the level, fallbacks for unknown methods, a mount that could address files by path,
half of the mount's test runs and six known issues. A third level would have multiplied that. But stored data opens in every later release,
so a cluster of level 1 needs a way up that runs no service at level 1.

## The evidence first

The two existing archives had one replica, no TLS, no locks and four assertions. `record.sh` now builds a release from the history, and records
three replicas and three block servers with TLS after SIGKILL. One replica lacks the last commits, and the others have them only in their logs.
The manifest is what that release answered: the JSON of `stat`, `history` and the listings, the refusals, and a digest of every version.
Each archive is about 300 KB. The recorder changes one thing in the release: certificates last 200 years, not 10.

## Options for the migration

| option | why not |
| --- | --- |
| Back up and restore | It begins an era: leases end, versions jump by 10^12, and garbage collection waits for `verify` and `gc resume` |
| Run the replicas in one process, and propose the new level | After a reboot, a recovery needs the witnesses, which are stopped. It also keeps the consensus rules of level 1 |
| Only mark each replica, and let the first leader raise the level | The smallest change on disk, but every service would run at level 1 for a moment |
| Append the command to each log, with terms in the order of the logs | Unsafe, as found on paper. While a follower replaces its own entry by the leader's, its log ends in an old term, and a replica that lacks a commit can get its vote |
| **Apply the highest log, raise the level, and install the result on every replica as a snapshot** | Chosen |

The chosen one writes no log entry, and no restart marker that accepts a disk. Each state changes in one atomic step, and a replica already handles
a state that is ahead of its log, because a crash can follow the installation of any snapshot. Its conditions are those of a recovery: every
member's directory, and an intact majority. The directories that `init` wrote do not count as intact, since an operator who copied
them to the machines still has them, and migrating those would replace the catalog by an empty one.

**An interruption** has one hard case. After the first replica has changed, the old release can still run on the other two, and commit at a lower
term. The highest position is then the wrong source. So while the unchanged replicas are a majority, a changed one is not considered, and
each attempt takes a term and an index above all others, so that Raft replaces the result of the earlier one.

**Stores** are on other machines, and a new store has level 1 until its first heartbeat anyway. They need no migration. A block server that
hears level 1 from a catalog ignores its map, and logs the command.

**A backup** of level 1 is restored at the level of the block servers, and at least 2.

## Wrong guesses

- The block server first tested the level in every heartbeat response. The response that begins a session has none, which decodes as level 1, so no
  migrated cluster became healthy. The recorded cluster showed it at once.
- A leader of v0.3.0 reports that it supports level 2, and that there is nothing to finalize. The new `upgrade finalize` would have printed success
  in a mixed cluster. It now compares with its own level.
- The migration first left the generations alone. If v0.3.0 had run at level 1, and v0.1.0 had then replaced two disks, the third replica
  remembered generations that those lacked. Starting last, it fenced both, and the catalog waited for `trust-disk`. The script of an earlier
  bug showed it. The migration now gives every intact replica all known generations, and the consensus code needs no exception for them.
- A recorded log of the unreleased level would fail at each change of that level. `TestRecordedLogs` records one in each run instead, which checks
  that every command is covered, until `make format-archive` freezes it.

## Measured

Three small replicas migrate in under 0.1 s, on a shared 32-core VM. A large state is copied once for each further replica; that was not timed.

## The last writers

The stores still wrote plain records and ungrouped sweep states until a heartbeat raised their level. Three ways to drop that:

| option | judgement |
| --- | --- |
| Raise the store's format version when it is opened | A block server that is started beside an unmigrated catalog would change its disks, and v0.1.0 could no longer open them |
| Refuse writes until the first heartbeat | Recovery and compaction write before it |
| **Raise it before the first new segment** | Chosen. A sweep state without skipped families has the same bytes at both levels, and any other follows a migrated catalog's plan |

Removing them showed that most of the store's unit tests had run at level 1, and so with plain records only. It also showed that the leader screened large commits as
at level 2 whatever the cluster's level, a remnant of screening level 1 by the rules of level 2. The catalog's commands still branch on level 1, because the migration
and a restore apply its log entries. `TestOnlyReadersDistinguishFeatureLevel1` keeps such checks out of every other file.
