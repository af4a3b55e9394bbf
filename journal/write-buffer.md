# The write buffer under many writers

**Problem.** A dirty block took 4 MiB of an 80 MiB budget however little was written. Fifty sequential writers evicted each other's
partial blocks, and uploaded 2.2 GiB for 400 MiB.

| option | 200 writers |
| --- | --- |
| a larger budget | 800 MiB |
| upload partial blocks as slices | a slot has at most 4 blocks, so parts under 1 MiB are downloaded and coalesced. Every reader pays 4 seeks, and the slot has no checksum for the next save |
| **move partial blocks to an unlinked temporary file** | whole blocks, at up to one more local write of each byte |

Only the last was built; the second is what happens when the temporary directory is unusable or holds 512 blocks. Separately, a
dirty block now has storage only around its written bytes, so 200 patches of 100 bytes take 800 KiB and one put.

| through the mount, 4 MiB blocks | written | uploaded | downloaded | peak memory |
| --- | --- | --- | --- | --- |
| HDF5, 24 datasets | 192 MiB | 192 MiB | 0 | 117 MiB |
| 50 writers | 400 MiB | 400 MiB | 168 KiB | 338 MiB |
| 200 writers | 1.6 GiB | 1.6 GiB | 556 KiB | 580 MiB |
| 200 writers, with a soft heap limit of 400 MiB | 1.6 GiB | 1.6 GiB | 56 KiB | 381 MiB |

The property test found that a flush which failed while swapping in left uploads running, whose timeouts failed a later call.

## Overwritten uploads

An open transaction protects all its blocks (R10).

| option | verdict |
| --- | --- |
| the mount adopts the file into a new transaction at 2.75 times its size | built first: 24 rewrites of 64 MiB uploaded 2.3 GiB and downloaded 952 MiB. The library cannot do it, because a program may have recorded `Transaction.ID` |
| every file uploads under an additional ID | changes every commit, and a merge request has no additional IDs |
| **generations** | once a file overwrites its uploads, each quarter of its size goes under a new additional ID. At 1.5 times its size, the writer copies what is still live in the oldest, and abandons it |

The uploads before the first generation stay until the commit, so the bound is 1.1 + 1.5 + 0.25 times the largest size. After a sequential
rewrite the oldest generation is dead, and nothing is copied. Tree nodes can be in it too, so the draft is first expressed as changes of
its base again. Such a file merges on the client.

The first limit ignored the dirty blocks that its own flush uploads. The tests missed that, because they flushed or fitted in the
buffer. Random writes to 200 MiB through a mount held 3.27 times the size, and 2.12 once those blocks counted.

## Holes

Zeroing clears slots without touching data. Punching 64 GiB with 16,384 stored blocks loads 64 leaves. In turn, that took
73 to 97 ms with the commit on a 32-core VM; 32 at a time, 58 to 76 ms. Dropping whole subtrees would need two leaves.

The whole mount stalled because a directory rename, waiting for a `sync.RWMutex`, excludes new readers. It now excludes them for about
50 ms at a time.

`cp` 9.1 clones a file only if `st_blocks` shows no holes, and keeps holes only if it does. The mount cannot know the destination. It
shows holes for an open file with under 256 blocks of data: a `cp` within the mount then reads at most 1 GiB and shares the blocks,
and counting needs only the first leaf of a dense file. `du` opens nothing, and still counts holes.
