# Saves that shift content

**Problem.** A save reused a block only at the same offset, so one inserted byte uploaded the rest of the file. Half of the
real saves that were tried shift.

## Design

A writer that truncates its base compares what it writes afterwards (`content/shift*.go`). A patch is never compared.

1. **Whole slots,** by the checksums in the base's leaves: at the expected shift, and otherwise by a rolling CRC32C among the
   16,384 nearest slots. Each match is confirmed by digest. No server reads anything.
2. **The rest,** by signatures of 4 KiB chunks that a server computes for the few slots to which the adjacent matches lead.
3. The new slot stores the checksum of its content, so the next save is as cheap.

| choice | taken | alternative, not built |
| --- | --- | --- |
| inside a changed block | signatures: 20 KiB downloaded per slot, up to 8 KiB uploaded per change | the base's bytes: exact, but 4 MiB per slot, which on a slow link costs what it saves |
| order | one goroutine per file, because each shift predicts the next. It takes 0.95 s of CPU per 2 GB, so its limit is about 2 GB/s | independent blocks, each of which would need a rolling search |
| a slot spans two dirty blocks | the first is unsealed until the second arrives | keeping it sealed deadlocks a read of it, or a wait for memory |
| unrelated content | searches back off by 2 for slots, and by 4 for chunks, which cost a disk read | a sample first: one more seek and one more pass |

## Lost blocks

Reading every reused block costs a 300 GB save 3,700 disk-seconds, a third of what writing it would. So at first, above 64 MiB,
a server's index answered, which knows the damage that a read or a scrub has found. The wrong guess was that a user who uploads a
file to repair it has seen its damage. A `get` stops at the first lost block, so the upload repaired that one, kept the others
and exited 0. Now a server reads every reused block, at any size. Verifying only for `--force` would leave `cp` onto the mount wrong.

`cp` within the mount is a clone, and exited 0 with an unreadable copy. It destroys no good copy, so known damage suffices. Asking
each block's server would take 75,000 requests for 300 GB. Above 256 blocks the mount therefore asks the leader for the partitions
in which no running member is complete, and checks only their blocks: one request in a healthy cluster. That list lags by a heartbeat.
`cowstore clone` checks nothing, like a reflink: cloning a damaged version and patching it is one way to repair it.

One replica reads each block, in the user's own share of the disk, because the save waits for it. At first a dirty block waited for its two
checks in turn, and half of the blocks were read twice: on 24 disks a shifted save was slower than an upload. Checks are now shared for 5 s, and
run up to 32 slots ahead. `TestSaveRate`, 1 GB on modelled hard disks, in virtual time:

| seconds (disk-seconds) | 6 disks | 24 disks |
| --- | --- | --- |
| a new file | 6.8 (38) | 3.3 (37) |
| shifted, checks in turn | 5.6 (18) | 4.7 (24) |
| shifted, checks ahead | 2.7 (14) | 1.5 (15) |

Six disks allow 2.3 s. On 24 the window is the limit. So hard disks miss 1 GB/s, as the price of never keeping a lost block.

## Results

On a quiet 32-core VM with the data in memory, a shifted `put` of 2 GB takes 0.98 to 1.11 s, which is the one goroutine's limit.
Through the mount it takes 2.1 to 2.7 s, about as long as writing new data there: each synchronous WRITE also fills the local copy.

4 MiB blocks, real processes on an 8-core VM at a load average of 25 to 130. The rate is therefore a lower bound.

| save | uploaded | target |
| --- | --- | --- |
| 2 GB, 2 insertions and 2 deletions: first; twentieth; worst | 90; 146; 191 kB. At most 237 kB downloaded; median 2.1 s, range 1.8 to 4.4 | 2 MB; 40 MB; 2 s |
| SQLite; HDF5; `.usdc` in place (slices alone) | 17; 130; 68 KiB | 617; 678; 596 KiB |
| `.usdc` exported with a grown mesh: first; mean of the next 5 | 54; 161 KiB | 719 KiB |
| EXR with a longer header | 21 KiB | 146 KiB |
| Blender: move; keyframe | 1.4; 1.5 MiB | 1.9; 10.3 MiB |

`put` of 512 MiB of new data took 2.00, 1.92 and 1.85 s of client CPU to a new path, where nothing is compared, and 2.19, 2.01 and
2.02 s over an unrelated file: 8% more, for about 13 failed searches. Their number grows with the logarithm of the size up to there.

## Unrelated content of a few blocks

The back-off hid a fixed cost: overwriting 16 MiB took 1.6 to 2.0 times as long as on v0.1.0. Up to four blocks are compared at the close,
before any upload, and those are the ones that the back-off does not skip. A profile showed 26 ms of rolling CRC for each save, in four passes
of 4 MiB, between which two servers in turn each read and hashed a block.

| change | removes, by count; none was timed alone | cost |
| --- | --- | --- |
| the search for a slot runs in 8 parallel segments | 7/8 of the duration of two passes | a successful search no longer stops early |
| before a file's first match, 32 samples decide whether to search for chunks | 97% of a pass | a run under 136 KiB among new bytes can be missed |
| a first block without a match skips the search for chunks in the next three | one pass and one server's read | up to 3 more blocks uploaded |
| a base under 128 KiB is not searched | a round trip and a seek | at most 128 KiB uploaded |
| the rolling CRC's table is kept | 9 CRCs of 4 MiB | none |

Loading the first two slots' signatures at once (b2e5db8) was replaced by the third row. Not built: requesting signatures at the truncation would
hide the remaining request behind the writes, but double the disk reads of a small file that is saved unchanged.

**This did not suffice.** On a quiet VM the overwrite [still takes 1.65 times as long](mount-directories.md#on-a-quiet-machine). `put --force` of 16 MiB takes 25 to 29 ms
more than `put` to a new path, where 9 ms were expected; and that `put`, which compares nothing, is itself 19 ms slower than v0.1.0's. Neither was profiled there.

## What failed

- After an insertion of more than a block, most of another block was uploaded. The first guess, that the back-off skipped it, was
  wrong. The next whole slot ends two blocks later, so its shift is not known yet. The search now also tries the base
  from the end of the last match. After a deletion of several blocks, up to one block can still be missed.
- With 40% of each block unchanged, the slices exceeded the leaf's bound on dead bytes, and the flush downloaded 10 blocks to upload
  them again. The finder now estimates that overhead for each leaf, and stops reusing at the bound.

## The mount's choice of a base

`exrstdattr a.exr b.exr` shares neither a name nor a block with its source, and a copy may go to another directory. The mount
now remembers the last 64 files read. If no digest matches, it reads 256 bytes at two offsets of the two likeliest, and looks
for them in the staged bytes. `shutil.copy2`, rsync and `dd` of 256 MiB into another directory upload 0 bytes instead of all.
