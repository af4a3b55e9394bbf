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
