# The disk cache

## Problem

A mount's caches end with its process, so each job on a render node downloaded its textures again. A patch gives the surviving ranges of a block new MACs,
and a prototype that keyed by the exact range downloaded 6 to 9% again after one. So the key is the block's ID, and the cache must serve any bytes that it has.

## Layout

None of the rejected options was built.

| option | judgement |
| --- | --- |
| a file for each downloaded range | a lookup of a contained range needs a listing, and random reads make a file for each page |
| whole blocks only | a holder of a slice may not read the rest, and a read of 4 KiB would download 4 MiB |
| one valid interval for each page, in a fixed table | a patch within a page leaves two, so that block would never hit |
| a database, or large segments with an index | one process owns it, or it needs recovery; neither survives the deletion of any file |
| a sparse file for each block, followed by checksummed records of its chunks | chosen: a read is one `open`, one read of the records, and its chunks |

## Capabilities

With the block's digest, the cache derives any MAC itself. If it has seen only MACs, it cannot check a new one. A miss would download the
whole range after each further patch, and serving it unchecked would let a forged tree read what the user has cached of another file. The client instead downloads
one byte with the new capability, and records that a server has accepted it.

## The bound

Processes share a file with the usage of 256 shards. A scan of the whole cache at each eviction would take minutes with millions of tree nodes, and a fixed bound for each
shard does not work for a cache of a few hundred blocks. An eviction therefore samples 512 files, which is exact LRU in a small cache. A scan forgets the
writes in progress in its shard, so the cache can exceed its size by a few of them until the next scan.

The write precedes the reader's result. Writing afterwards would hide its latency, but would need a second bound on memory for a slow disk.

## Measurements

Through a mount, with a new mount for each read:

| case | downloaded |
| --- | --- |
| a second read of 100 blocks of 64 KiB, and a read after `warm` | 0 bytes |
| a clone with a patch of 1,000 bytes | under 16 KiB, with its tree nodes |
| a block of which all but 1,000 bytes were cached as slices | under 2,000 bytes |

A file of 1 GiB in 4 MiB blocks, three alternating runs on a shared 32-core VM at a load of over 100, with the cluster on loopback and the cache in the page cache:

| | MB/s | the mount's CPU time, s |
| --- | --- | --- |
| no disk cache | 810, 754, 1,060 | 2.5, 2.5, 2.7 |
| filling it | 778, 799, 886 | 5.6, 3.9, 4.2 |
| from it | 1,030, 1,210, 1,720 | 1.6, 1.5, 1.6 |

It is off by default because the mount cannot know which local disk has room. A client with a cache [walks a tree without its data](mount-cache.md#results),
so its first read of a file takes one more round trip. A scan larger than the cache evicts everything.

## Small files, for comparison

We meant to commit a new file's content and attributes together, and found that done: 200 files took 203 commits with `cp -a`, 203 with `tar` and 200 from a shell.
`rsync` takes 802, because it sets the time, sets the mode and renames after `close`, and each of those calls is durable. What remains is 2 requests for the name lock and 2 to 10 lookups for each file.
