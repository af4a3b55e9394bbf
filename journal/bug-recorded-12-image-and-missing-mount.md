# recorded-12: A store's image displaces the original, and a server without stores cannot recognize a missing mount

Status: open

Collected from the journal by a model.
Both were recorded with [their design](store-faults-and-repair-order.md).

**Cause.** Only stores recorded mount points. And an image that was taken since the original's last start is identical to that
disk after a move.

**Fix.** The server also records mount points in `MOUNT_POINTS` beside its configuration. The image remains open, and no fix is
possible while disks may move unattended: started while the original is stopped, it takes the store's partitions and copies what
it lacks, and the original then stays offline with its data.

**Test.** `TestServerWithoutAnyStoreRecognizesAMissingMount` failed without the fix. There is no script for the fixed part.

**Cost.** To give up a mount point and keep the path of its store, the operator deletes that file.

**Reconsidered**, by the block store's developer, a model, without writing code. A counter in `HISTORY` that heartbeats report would expose most images. The leader would forget it at an election
unless the catalog stored it, which needs a new feature level, and an image of the last heartbeat interval would still pass.

**Partial fix**, by a fixer, a model. Each heartbeat now reports the end of the store's newest segment, and a starting store reports the end of its files.
The leader refuses a store that changes its server and ends earlier. No stored format changes. The script then passed unchanged.
`TestStoreChangesServerOnlyWithEveryReportedWrite` fails without the comparison. The refusal no longer calls a displaced original an older image without qualification,
which invited its deletion, and docs/placement.md says how to bring it back.

**Cost.** A moved disk that has lost its newest segment is refused too, until its former server is removed or runs without it.

**What remains.** The leader keeps the position in memory, so the image still wins if the leader changes while the original's server is down; the script now does that.
The new leader then has the same inputs for the image as for a moved disk, so only a position in the catalog's stored state could tell them apart.
The comparison also misses the last heartbeat interval, writes into the zeroed tail of a segment, and writes to the older of the two open segments.

The first version reported the segment's length, which includes a write that failed for lack of space. A tester, a model, saw by reading that an intact, full disk would then be
refused. The report now ends at the last live record; `TestReportedLogEndOmitsAFailedWrite` fails without that.
