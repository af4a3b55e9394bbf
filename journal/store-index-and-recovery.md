# Block store: index, sweeps and recovery

Figures are from an 8-core VM shared with other work, at load averages from 11 to 50.

## No write-ahead log in the index

The segments already are one, and Pebble's recycled log files would count against the 16 MiB of an idle store. A
durable index change is therefore a memtable flush, which a whole batch of partition sweeps shares.

Pebble ends the process when it cannot write its manifest, so one bad disk would stop a server's other eleven. The index
runs on a file system wrapper that records the first such error, reports success and discards all later changes. The
store goes offline, and its disk stays as a crash would have left it.

## An atomic sweep that does not block puts

Locking a partition for its scan would stall puts, and deleting in chunks would not be atomic. A sweep scans a snapshot
while the store records the rows that change, then corrects its findings and commits one batch under the lock. Puts wait
only for that commit, whose cost is proportional to the rows changed. A put is tested before its write and again when it
is indexed, which also makes draining unnecessary at a change of generation.

One store with 32 partitions of generated 1-byte blocks (8.4 million rows is a twelfth of a server's 100 million):

| measure | result |
| --- | --- |
| resident memory, empty; peak while filling to 8.4 million rows; peak in a full pass | 25; 86; 160 MiB |
| start after the process was ended, 8.4 million rows, warm page cache | 1.4 s |
| full pass over 6.5 million rows (0.8 million freed, 1.6 million missing rows added), dead extents inserted one by one | 26.5 s |
| the same pass, run at the same time, extents merged once per segment | 6.3 s |
| incremental sweep of one family in 1,024, before and after that change | 0.5 s; 1.1 s |

Tiny blocks put about 100,000 dead extents in a segment, against at most 500 with 64 KiB blocks.

## Unlink, punch or compact

Compaction alone would copy up to 20 live bytes per byte freed to stay within 5% of waste. Punching alone leaves about
4 KiB beside each live run, which is 6% for a lone 64 KiB block. The store punches, and compacts only sparse segments and
waste above 1/28. The thresholds are estimates and have not been tuned. Freed MB/s, with random 256 KiB runs surviving,
no concurrent puts, and ext4 mounted with `discard`:

| surviving | 0% | 4% | 20% | 50% |
| --- | --- | --- | --- | --- |
| one store | 4,547 | 905 | 682 | 815 |
| six stores at once | not measured | 2,964 | 3,006 | 1,923 |

Six stores free space faster than the disk's 1.1 GB/s can fill it. One store alone does not, unless whole segments die.

## Which test catches which mistake

Each change was made on purpose.

| removed | failing test |
| --- | --- |
| fdatasync of a group; sync of the segment directory | `TestCrashAtEveryOperation` |
| sync of the identity file; of the store's directory path | `TestCrashAtEveryOperation` |
| the index's `Sync`; its `SyncData` | `TestCrashAtEveryOperation` |
| flush before any deallocation; before an unlink only; in `DropReplica`; in `AddMissing` | `TestCrashAtEveryOperation` |
| sync of a segment before its replay; of its directory | `TestRecoverySyncsRecordsThatItIndexes` |
| rereading rows after a group's write | `TestWriteInFlightDoesNotUndoSweep` |
| refusing puts until a new replica is durable | `TestPutIsRefusedUntilReplicaIsDurable` |
| testing the rows inserted during a sweep | `TestStoreMatchesModel` |

The flush before an unlink was at first caught by nothing: Pebble's in-memory file system undoes every unsynced unlink in
a crash, while a real disk may keep it. The crash test now includes that case.

The tests found one bug. Recovery compared a record's durable length only with the gap directly before it, so damage to
the first record of a group passed as a torn write.
