# Review of assumptions

A reviewer who had not written the code read `consensus`, `state`, `store`, `transport`, `mount`, `transfer`, `config` and `backup`,
and looked up the calls that they rely on in raft 3.7.0, Pebble 2.1.7, go-fuse 2.12.1, Go's standard library and `linux/fuse.h`.
The kernel's source was not read: statements about system calls come from the reviewer's knowledge of them.

## Mismatches

| assumed | actual | effect | fix and test |
| --- | --- | --- | --- |
| An fdatasync on opening makes everything read from the Raft log durable | After a failed fsync, Linux keeps the pages cached and marks them clean. The next process reads them, and its fsync writes nothing | A restarted replica acknowledged entries that a power loss would remove | The last record is written again. `TestOpenRewritesARecordWhoseSyncFailed`, on a simulated disk |
| renameio makes a replacement durable | It syncs the file, but not the directory | A power loss could undo a saved configuration or a renewed certificate | `atomicfile.Save`, which backups also use. `TestSaveSyncsBeforeAndAfterTheRename` |
| Pebble's `Flush` returns an I/O error | It retries for ever | With a full or failed disk the state's sync never returned, so it raised no alert and blocked log maintenance and shutdown | `Sync` listens to `FlushEnd`. `TestSyncReportsAFullDiskAndIsDurableOnceItSucceeds` |
| `HANDLE_KILLPRIV_V2` only saves a request | It makes the file system responsible for clearing the set-ID bits | A modified file kept them | Every modification clears them, also one by root. `TestFileSystem` |

## Assumptions that hold

- Raft computes `MustSync` with asynchronous writes too, and holds back responses but not `MsgVote`, which the core delays itself.
  A follower that is never ticked refuses votes until `ForgetLeader`. A lone voter answers `ReadIndex` before it has committed in its
  term, and a second pending membership change is dropped; the core waits for the applied entry in both cases.
- Pebble syncs a finished table, the directory after an ingestion, and the parents of a new database. It panics on corruption unless a
  listener is set, as `state` and `store` each expect.
- Pebble takes an invalid manifest record for the end of the file. That is an old disk, which R14 and sync handle.
- go-fuse never enables the writeback cache or `READDIRPLUS_AUTO`, and turns `ERANGE` into the reply to a size query.
- crypto/tls marks a peer's alert as "remote error", and is unusable after a write timeout; the stream closes on any write error.

## Assumptions that remain

- Rewriting a page of the Raft log does not damage its unchanged bytes in a power loss.
- `marker_directory` is on tmpfs. The default is; another value is not checked.
- A read with `RWF_NOWAIT` never waits for the disk. It is a raw system call, so a wait would stall Go's garbage collector.
  The second pass disproved this.
- Scrubbing reads through the page cache, so it does not check the disk under a cached block. On a file system without direct I/O, a
  store that restarts after a failed fsync can index such a block.
- `init` does not sync the parents of the directories that it creates. ext4 and XFS journal them before the files inside.

## Reported weak points

| report | result |
| --- | --- |
| `partitions_lost` is forgotten at a restart | Confirmed. The flag is now in the replica's row until its first sweep, and a replica that joins from flagged peers inherits it. A flag in the cluster map would miss a partition whose members are lost one by one, since its list is never empty |
| A disk that hangs is never replaced | A store that completes no pending read, write or flush in 12 checks, 10 s apart, goes offline and fails its queued puts. Checks are counted instead of time, so that a paused process does not lose every disk on resuming. The sweeper stops waiting for an offline store; no test covers that part |
| With two racks, some partitions are in one rack | The placement rule requires them: each rack must be absent from a writable partition. It does not require using them. They took their share of uploads, and a large file spans many partitions, so it was likely to need both racks. They are now offered only when no other partition is writable, and a client whose puts keep failing or stalling asks for a new list |
| A rebased append could overwrite another | Not through the public API. `conflictsWith` compares the sizes, and `Diff` also reports the bytes that only one version has: `TestConcurrentAppendIsNeverOverwritten` still passes without the first check |
| A user can have a catalog replica's name | Confirmed. Refusing the name would not cover a replica that is added later, so servers own leases as `server:NAME` |
| The scrub position is lost | It is in the index's header, and partitions are scrubbed in order. A crash loses the progress since the last flush |
| The audit log is too short | Administrative calls are kept for ever. The ring has 2^25 records, 3.1 hours at 3,000 commits/s. A day would be 259 million rows in every snapshot and backup. The cost of a full ring was not measured |

## Second pass, before the first release

Another model that had written none of the code read the product's Go changes from eb16845 to a7f6023, which were mostly made for
speed. It compared the commits that rewrap lines by their tokens, and skipped the load generators. It looked calls up in raft 3.7.0,
Pebble 2.1.7 and published kernel patches, and did not reread go-fuse or crypto/tls. It found nothing that loses committed data.

### Mismatches

| assumed | actual | effect | fix and test |
| --- | --- | --- | --- |
| `RWF_NOWAIT` starts no I/O | Linux has stopped treating it as `IOCB_NOIO`. On Linux 7.3 a miss of 4 MiB returned `EAGAIN` after 3.5 ms, having submitted the whole read | Every cold read began in a raw system call. On a full or hung disk queue, that would block Go's garbage collector and with it all stores of the server. We did not reproduce the hang | `cachestat` comes first. `TestPageCacheMissStartsNoDiskRead` |
| Every process may select Reno | `tcp_allowed_congestion_control` can exclude it | On such a host, no unprivileged process could listen or dial on loopback | A refusal is ignored. `TestRefusedCongestionControlIsNotAnError` |
| An fsync of a file after `linkat` stores its name | Only an fsync of the directory promises that | A power loss could remove the mount's local copy, the only one of that save | Both directories are synced. `TestLocalCopyIsSyncedWithBothOfItsDirectoryEntries` |
| Local copies leave 1 GiB free | A save below 16 MiB never checked | A tree of small files over a quota could fill `/var/tmp` | The first write checks. `TestSmallSpoolChecksFreeSpace` |
| Absolute paths show whether the recovery directory is under the mount point | Either may contain a symlink | The mount would send its local copies to itself | Symlinks are resolved. `TestRecoveryDirectoryUnderALinkedMountPointIsRefused` |

`cachestat` took 1.7 to 3.1 µs for 64 KiB, of 7.8 to 9.3 µs for the whole cached read, on an 8-core VM shared with other work. Asking for
the first page only would be cheaper, but would miss a partly evicted block.

### What holds

| change | why it is sound |
| --- | --- |
| Follower reads | The leader takes its commit index when the request arrives, and confirms its leadership afterwards. A new leader answers with its applied index. A change of leader aborts every read, and request IDs differ between processes. Only six methods allow it |
| Delayed commit index | `commitTo` ignores a lower index, and heartbeats carry the true one, so the library's `SentCommit` cannot strand a follower |
| Inputs that run in their own goroutines | They hold the replica's mutex, the queues that they fill do not block, and nothing is flushed after a stop |
| Row cache and prefetch | A load that races with a write lands in the generation at which it began, where the write replaces or hides it. A reset follows the ingestion |
| Parallel staging of a snapshot | Each file has one range tombstone, at the sequence number of its rows. Ingestion as a flushable is off, as it must be without a write-ahead log |
| Puts without an index lookup | Every row change passes `replaceRow`, and the header with the highest transaction is in the same batch. An index with segments and no header is rebuilt |
| Fewer index flushes | A flush is skipped only if the last deleting edit is already durable |
| Sweep from a peer | It is R11. The listing includes `missing` rows, the peer is at the cycle on both ends of it, and the skipped families come from the catalog |
| Abandoned cycles | The cycle's row is deleted, so it is neither swept nor S, and its dirty rows stay |
| Replacement of a divergent replica | It needs a majority of equal hashes, names the replica's last comparison, keeps the old state, and recovers by R14 |
| `MergeAppends` | A batch has one patch per transaction, so a resent append is not added twice. The shift is in the cached result |
| Admission control (R7) | The server refuses before it decodes. A refusal after an ambiguous try stays unknown, and so does a request behind a refused pipelined hello |
| `sendfile` | Both callers of `GetBlock` verify the content. Segments are never truncated or reused, so a concurrent hole gives a CRC mismatch |

The review judged `NotFound` for a `missing` row sound, and missed that a route omits failed disks. The simulation found that
(independent-check.md).

The race detector reported nothing in the library and in `admission`, `blockio`, `catalog`, `catalogclient`, `catalogserver`,
`combiner`, `consensus`, `content`, `gc`, `repair`, `state`, `statecheck`, `store`, `transfer` and `transport`.

### Changed tests

Every changed or deleted test was compared with its predecessor. These changed in meaning:

| test | verdict |
| --- | --- |
| `TestDivergentReplicaIsReportedAndSuppliesNoRoots`, now three tests | It had lost the assertion that a mismatch makes the cluster unhealthy, which is restored |
| `requireNoService` in the consensus simulation | A follower may now hold a read for a while, but every read must still end refused |
| The simulation accepts `Overloaded` | It now injects that error, and the oracle still fails if a refused commit is in the log |
| `TestCommitGateBlocksOnlyBehindManySlowCommits` | Deleted with the gate. Package `admission` tests its successor |
| `TestGCInputNeedsAnotherReplica`, the tests of `Import` and of a download's fsync | Stricter |
| `TestFoldMatchesModel` | It still requires equal sizes, unless the patch allows growth |
| `TestPatchesSurviveAChangeOfLeader` | The exact block count follows the new fanout |

### Assumptions that remain

- A page may be evicted between `cachestat` and the read. A kernel or sandbox without `cachestat` is taken to start no I/O for `RWF_NOWAIT`.
- `get` syncs each file before its rename, but not the directory. After a power loss the name may have its old content, never a partial one.
- A follower whose state has diverged serves reads until a comparison reaches the damaged range and a majority contradicts it.
- After a cycle is abandoned, `status` shows no skipped family until the next one has been marked.
