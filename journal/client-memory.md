# Bounded client memory, and what a writer remembers

A client must stay under 256 MiB plus its cache at any file size, block size and number of open files. The alternatives
below were rejected by reasoning, not built.

## Budgets

All files of a client share three budgets: 80 MiB of dirty blocks, 32 MiB of downloads that a caller waits for, and
48 MiB of read-ahead. With a single budget, a dirty block that needs its base block could wait for memory that only its
own upload would free.

A plain semaphore also deadlocks when idle files hold all of it in partial blocks, so a write that waits starts uploads
in the other files. Evicting the least recently written block would thrash: with more sequential writers than the
budget has blocks, every small write would upload a partial block and read it back. Finished blocks therefore go at
once, partial ones after 50 ms without a write, and any after 2 s of waiting.

No blocking budget is held while the caller's `io.Reader` or `io.Writer` runs, because that may be a pipe to another
file of the same client. This costs `WriteFrom` one copy, and leaves one block per concurrent `WriteRange` uncounted.

Pointers need a bound too: 300 GB of 4 KiB blocks has 3 GB of them. A writer stores its tree after each 4,096 changed
pointers and continues from that root. This and the list of written ranges are bounded per file, not per client.

`BenchmarkStream`, with servers that discard the data, about a second each on an 8-core VM shared with other work.
Memory is what the Go runtime took from the system, test harness included.

| block size | files written at once | rate | memory |
| --- | --- | --- | --- |
| 4 KiB | 1 | 0.5 GB/s | 50 MiB |
| 64 KiB | 1 | 3.4 GB/s | 46 MiB |
| 4 MiB | 1 | 6.3 GB/s | 122 MiB |
| 4 MiB | 64 | 8.6 GB/s | 122 MiB |
| 16 MiB | 16 | 6.3 GB/s | 190 MiB |

## Read-ahead

A read-ahead window holds only references to loads, which are keyed by block pointer. The read itself looks up its
pointer and joins the load, so eviction and overwritten blocks cannot produce wrong bytes. The first version had one
window per open file; on rereading it, two readers at distant offsets would have cancelled each other's loads. Each
range copy and each of up to 8 sequential runs now has its own.

## Rebase

A list of changed pointers cannot be replayed on a new base: a partly written block contains bytes of the old base, and
an unchanged one has the old base's pointer. The writer records the written byte ranges and the lowest truncation
instead. A rebase truncates, transfers the pointers of its own wholly written blocks if the family is the same, and
copies all other written bytes.

The byte-slice model found one bug in its first 20 cases: truncate within a block, rewrite that whole block, rebase. The
replayed truncation left a dirty block above the transferred pointer and zeroed its tail. That block is now copied.

| deliberate mistake | caught by |
| --- | --- |
| keep uploaded blocks in another family | `TestWriterMatchesModel`, `TestRebaseKeepsWholeBlocksOnlyInTheSameFamily` |
| keep a pointer of the old base | nothing at first: 100 model cases missed it. Now `TestRebaseKeepsNoPointerOfTheOldBase` |

## Measured again with 128 MiB of read-ahead

Peak RSS in MiB with 4 MiB blocks and the 64 MiB cache, so the bound is 320. Single runs on a loaded 8-core VM.

| Go program | default | a buffer may come from a pool of up to twice its size (not kept) | `GOMEMLIMIT=280MiB` |
| --- | --- | --- | --- |
| 16 sequential readers | 302 | 269 | |
| 64 | **578** | 482 | 281 |
| 16 and a writer | **415** | 357 | 284 |

With 64 readers 236 MiB are live. The collector lets the heap double, and partial windows fill many size classes. A library must not set
its program's memory limit, so the guide tells Go programs to. Python's bridge sets it itself. The mount, with 32 readers and 100
writers, peaked at 507 MiB of its 512.

## Large buffers and many processors

The process of 16 `studio` clients grew from 1.7 to 3.2 GiB on 32 cores. In a heap profile 95% was buffers of the pool, most of them first allocated for the
workload's own data and for dirty blocks. A `sync.Pool` keeps one item for each processor that no other can take, slices use every size class instead of one, and
the collector doubles the sum. Buffers over 256 KiB now have one stack for all processors, which each collection trims as it would a `sync.Pool`.
In one pair of 8 s runs on 32 cores with 256 MiB files, the process peaked at 1,467 MiB before and 786 after, and the largest block server at 280 and 332 while
serving 109 and 134 publishes/s. The second build also had other changes.

That does not help many readers of one client on 8 cores. `get` with one client and 64 workers on one file peaked at 263 and 338 MiB before it and at 343
and 331 after. Rounding partial windows down to a power of two gave 305 and 297. It was not kept, because it can double the seeks.
