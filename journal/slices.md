# Patches smaller than a block

## Problem

A write of 100 bytes downloaded a 4 MiB block and stored three copies of it. In `studio` the application changed 7% of the
bytes that the disks wrote, and the disks were the limit.

## Design

The tree stays indexed by block number, and a leaf's slot may be a list of slices ([format](../docs/internals/formats/tree.md#slices)).
The bounds (4 blocks and 256 slices in a slot, 4,096 slices and 5% hidden bytes in a leaf) came from a cost model made before
the implementation. Its figures for the alternatives, which were not built:

| case | chosen | alternative |
| --- | --- | --- |
| 100 patches of 100 bytes to one block | 14 KiB each | 502 KiB with 16 slices in a slot |
| a shifted save, uploaded | 0.006% | 95% if hidden bytes are counted for each slot |
| 40,000 appends of 100 bytes | 2.7 KiB each | 190 KiB if all small blocks are coalesced at once |
| concurrent patches of an aged file that change a common slot | 2% | 22% if written slots are not rewritten first |

The implementation departs from that model in four ways.

- **One MAC for each slice,** not for each maximal visible range of a leaf. With shared ranges, overwriting one slot of a shifted
  file must also narrow its neighbour's capability. That changes a slot that nobody wrote, and two merged patches must agree on it.
  Exact ranges keep the rule local to a slot, need no range table (52 bytes a slice instead of about 62), and let the marker
  compare slots as bytes. The cost: a second shift asks a server to join ranges, and a reader must combine adjacent slots to read a block with one seek.
- **A leaf's own length counts against its 5%.** At 64 KiB blocks it reaches 0.8% of the data, which would break the bound of 1.05.
- **The slice limit scales with the block size.** A leaf of 4,096 slices has 213 KB, which costs more to write than three 64 KiB blocks.
- **A slot of only zeros is still a hole,** because extents must not change. The model had no zeros. A slot that shows new bytes, or the
  last byte of a block, has a nonzero byte. Otherwise, in practice after a truncation, the writer reads 512 bytes, and more only if they are zeros.

A patch of a slot that is a pointer derives its MACs locally, so the publish has as many round trips as one of whole blocks. A patch that
splits a slice costs one more, to a server's index.

A patch carries the slots that its writer compacted without writing them. The combiner cannot tell those from written ones, so a mismatch
is a conflict only between two whole blocks or holes with different digests, and is otherwise stale. A true conflict on a patched
block therefore costs a turn, two short reads and one refused strict commit.

## Measurements

Byte counts, which the machine's load does not disturb:

| change | before | after |
| --- | --- | --- |
| 100 bytes into one 4 MiB block, mean of 100, each direction, empty caches | 4 MiB | 16 KiB, of which 10 are the leaf's pointers |
| the same, mean of 1,000: the slot is rewritten after about 128 | 4 MiB | 39 KiB |
| 100 bytes appended | up to 4 MiB | 11 KiB |
| `studio` patch of an aged leaf of 128 KiB blocks, uploaded; downloaded | 4.02; 3.46 blocks | 2.49; 1.75 blocks |

An aged slot shows 1.66 blocks. With 10 ms for a seek and 40 ms for 4 MiB, that predicts 88% of a fresh file's rate. On six modelled
hard disks, `get` of two aged 128 MiB files took 0.54 to 0.66 s, and of two fresh ones 0.51 to 0.63 s: 95% over six alternating pairs,
and 77% in the worst pair. The machine was heavily loaded.

The first decoder made marking about 10% slower, in noisy runs. With pointers validated in place, the CPU time of the benchmarks, setup
included, is 2.5 to 2.8 s against 3.0 to 3.6 s before for patched clones, and 3.1 to 3.6 s against 3.1 to 3.4 s for distinct files.
`BenchmarkPublish`, the client's part of a whole-block publish, went from 123 to 183 allocations and from 2.3-2.7 to 2.5-3.1 s of CPU for 10,000,
together with concurrent changes to the read and put paths.

A profile of the `studio` client gives building and hashing the new blocks and nodes about 4% of its time at 4 MiB, and about 8% at 64 KiB. At
4 MiB the rest is mostly the 28 MB that it reads for each publish: TLS 20%, copies 18%, the workload's own generator and comparison 14%, and CRC 11%.
One of those copies, 3.3%, moved every block onto itself, and is gone. At 64 KiB no function has more than 6%: the cost is that of the calls.

## Deliberate mistakes

Each of the model's 23 mutants, and one more, was made in the product's code, one at a time. A unit test failed for each:

| mistakes | caught by |
| --- | --- |
| the mark takes only the first slice, stops at a marked block, compares cached slots by first slice or by digest, or derives the height from the size | `TestLiveKeysEqualReachableBlocksAcrossCycles` |
| a slice of another family; `Adopt` keeps slices | `TestWriterMatchesModel`; `TestResumableWriterKeepsEveryAcceptedByte` |
| a merge or a rebase keeps a slice of the old base, or tests only the first | `TestMergeOfMovedBytesIsStale`, `TestMergeIntoACompactedSlotIsStale` |
| no block length; only written slots are compacted; the combiner skips the bound, or unwritten slots | `TestRepeatedPatchesStayWithinBounds`, `TestTruncationCompactsUnwrittenSlots`, `TestMergeThatExceedsTheBoundIsStale` |
| stale is reported as a conflict; a rebase compares slices, or unknown digests | the same tests, and `TestConflictsMatchModel` |
| a write keeps the slot's checksum | `TestWriteClearsTheChecksumOfASlot` |
| a slice keeps the digest or a wider MAC; a join spans a gap | `TestSmallPatchesAndAppendsMoveFewBytes`; `TestOverwrittenBytesCannotBeReadOrJoined` |

The simulation caught a mark that skips a slice in its first seed, and a slice of another family in its second. It missed a rebase that keeps
the old base's slices for four seeds. The oracle now checks each commit against its declared base, since retention can hide that mistake. That alone
did not catch it: the workload must also rewrite blocks with equal content, so that a patch is stale without a conflict. With both, seed 4 fails,
and the correct code passes seeds 1 to 20. A `faults run` of 10 s caught the mark that skips a slice; one of 60 s with 10 faults passed on the correct code.

## Fewer seeks in a file with many small patches

Patches too small for the 5% bound left 3 blocks in the mean slot. With 52 ms for a block and 10 for a seek, the roofline is then 72% of a fresh file's
rate, and 63% with 4. No reader can beat that, so the writer changed. Two blocks in every slot would cost each append a copy of all earlier ones
(the 190 KiB above), so it was not built. Instead a patch absorbs its slot's small patches only while the leaf has over 8 blocks beyond two a slot.
It touches no other slot, and so makes no merge stale.

`TestAgedReadRates`: random patches of 16 KiB, 6 modelled disks, virtual time. The fresh file gave 411 and 348 MB/s, by its placement.

| patches in a slot | 3 | 4 | 5 | 6 | 7 | 8 | of the fresh mean | blocks in a slot | MiB uploaded |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before, MB/s | 317 | 230 | 242 | 293 | 280 | 241 | 70% | 2.8 to 3.2 | 21 |
| after | 331 | 297 | 373 | 314 | 282 | 350 | 85% | 2.1 to 2.3 | 35 |

The cost is those bytes, and a short read in most such patches. `studio`'s larger patches upload the same (2.55 and 2.54 blocks), and leave 1.58 blocks in a
slot instead of 1.69. It is no bound: a slot whose earlier patches are much longer than the new one still gets up to 4 blocks.
