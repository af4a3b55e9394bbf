# recorded-12: A store's image displaces the original, and a server without stores cannot recognize a missing mount

Status: fixed

Collected from the journal by a model.
Both were recorded with [their design](../store-faults-and-repair-order.md).

**Cause.** Only stores recorded mount points. And an image that was taken since the original's last start is identical to that
disk after a move.

**Fix.** The server also records mount points in `MOUNT_POINTS` beside its configuration. The image remains open, and no fix is
possible while disks may move unattended: started while the original is stopped, it takes the store's partitions and copies what
it lacks, and the original then stays offline with its data.

**Test.** `TestServerWithoutAnyStoreRecognizesAMissingMount` failed without the fix. There is no script for the fixed part.

**Cost.** To give up a mount point and keep the path of its store, the operator deletes that file.

**Reconsidered**, by the block store's developer, a model, without writing code. A counter in `HISTORY` that heartbeats report would expose most images. The leader would forget it at an election
unless the catalog stored it, which needs a new feature level, and an image of the last heartbeat interval would still pass.

**Attempt, undone**, by a fixer, a model (db5739b). Each heartbeat reported the end of the store's newest segment, and the leader refused a store that changed its server and whose files
ended earlier. No stored format changed, and the script passed. But a tester, a model, showed on real processes that two intact moved disks were refused, which is worse than the bug:

| case | result |
| --- | --- |
| A write had failed for lack of space, and the report included it | Corrected by reporting the last live record |
| GC removed the newest segment after the last heartbeat | Not corrected: such a disk lacks the same file as an image. Only its index differs, and a store registers before that is open |

The image also still won after a change of leader, which forgets the position. The new leader has the same inputs for an image as for a moved disk, so a complete fix needs new stored state.

**Kept.** The refusal now says that the store may be the original, because calling it an older image invited its deletion. docs/placement.md says how to bring it back.

A tester, a model, saw both refusals of an intact moved disk on real processes, and saw both disks accepted once the comparison was removed.

**Fixed at feature level 3,** by giving up the question which of the two is the original. The loss came from keeping the second one offline, so it now joins under a new ID. Its copies become
former members, as those of any lost disk that reappears: they supply what the others lack, and are dropped only after R13's confirmations. That happens in two cases.

| case | how the leader knows |
| --- | --- |
| The store changed its server, and the refused one has the boot before that change and not the boot after it | The store's row keeps both boot IDs of its last eight moves |
| Blocks are unavailable | That covers an original which an image has replaced on the same server, where nothing moved. An offline store needs a restart of its server |

Every other older image still goes offline. `TestOriginalThatAnImageHasDisplacedSuppliesItsLastCopies` reads a file that only the original has, and fails without the fix.
`TestOnlyADuplicateThatHasMissedAMoveIsDisplaced` covers the rule. Gets and puts are unchanged.

**The script is gone because it required more than this gives:** that the image goes offline. By the time the original returns, the image has taken uploads, so taking it offline would strand
those as the bug stranded the original's. A counter of writes in the catalog, or a token at each clean stop, would refuse most images at once, but never all, and was not added as a second mechanism.
If a real disk has moved and its image then starts on the old server, that image now becomes an empty store instead of going offline.
