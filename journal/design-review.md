# Design review

**Problem.** The packages were written in parallel. Nobody had followed one request through all of them, or looked for logic
that was written twice. The reviewer wrote none of the code.

## The three paths

The review found no defect that loses data or returns a wrong answer. It was a reading, which is weaker evidence than the fault
tests and the simulation. It did not cover elections and recovery in the consensus core, placement or the mount.

It found one leak. With the connection pool over its limit, releasing a failed connection could remove the entry for its
address, which by then held the replacement. That socket stayed open until the client closed. The pool now compares the entry
first, and a test reproduces the sequence.

| path | code followed | suspicion | why it holds |
| --- | --- | --- | --- |
| publish | `Transaction.Commit`, `content.Writer`, `tree`, `blockio`, `transport`, the store's group write, Raft proposals, `catalog`, `combiner` | A resent commit is reported as refused after its first send was appended | `CallMutation` turns every failure after an ambiguous try into an unknown outcome |
| | | A commit applies, and its result exceeds the message limit | `rpc.Mux` reports an internal error, which is an unknown outcome and not a refusal |
| | | A rebase keeps a pointer of the old base | `isTransferable` admits only holes and the transaction's own blocks in the same family |
| | | A sweep runs between a put's admission and its index row | `writeGroup` tests each block again under the lock, after the write |
| read | `Reader`, `session`, `content.stream`, `blockio.download`, `Store.Get` | A version is purged between the lookup and the pin | The call's epoch protects it until it is pinned, and a renewal reads both in one critical section |
| | | Compaction moves a record during a read, and the block is marked missing | `markMissing` changes the row only if it is still the one that was read |
| GC cycle | `catalog` tasks, `gc/coordinator`, `gc/mark`, `gc/spool`, `gc/worker`, `Store.Sweep`, `Store.Reclaim` | A clone does not make its family dirty | It adds no block, and its root belongs to a version that is not purged |
| | | The purge queue's cursor passes a subdirectory that was queued during the scan | `Tx.scan` sees writes ahead of its position. |
| | | A hole is punched before the sweep's index change is durable | `cloneDurableSpace` flushes the index first |

## Structure

The imports already ran one way, but nothing enforced that, and the package table omitted many packages. `test/architecture` now
reads the table and checks every import against it. It also keeps Raft, Pebble and server code out of the client library; a
deliberate import of Pebble under `tree` made it fail.

A search for repeated runs of six lines found 84 pairs in the hand-written Go code, 82 of them alike only in shape (constant
lists, command definitions). The real repetition was shorter or worded differently, and was found by searching for each idiom:

| logic | copies | now |
| --- | --- | --- |
| check, sleep, stop on cancellation | 7 | `sched.Poll` |
| following page tokens | 3 | `catalogclient.Client.ListFiles` |
| returning a value from a linearizable read | 5 | `state.Query` |
| waiting for a condition in a test | 6 | `testwait.Until`, with the same timeouts and intervals |
| reading the process's CPU time | 4 | `cputime.Read` |
| random content, and skipping a test for a missing program | 2 each | `clustertest` |

Three files had two jobs and were split. Three methods had no caller. `deadcode` reported one of them; counting the
occurrences of each exported name found the other two.

## Three test failures on the way

- **"address already in use"**, three times in the process tests. A node's port was drawn from 6,384 and probed, but
  stayed free until the node started. Parallel tests create their clusters at the same moment, and among 100 such ports two
  are equal more often than not. The allocating process now keeps the UDP port of the same number bound. That excludes other
  processes too and needs no cleanup, unlike a lock file.
- **The combiner kept 67 blocks instead of 65.** It looked like a leak, and the first guess, a recent change to the names of
  leases, was wrong. The fanout had become 32 for small blocks, so the test's file has three nodes. The expected count is still exact.
- **A damaged backup was refused with an error of Pebble's.** The checksum is at the end of a snapshot, so damage that reordered
  keys reached the sstable writer first. The reader now checks the order and names the snapshot as damaged.

## Left as it is

- **Backoff, 5 loops.** The review left them, because their policies differ. They became `sched.Backoff` later, when a sixth had
  appeared: a delay of 1/16 of the elapsed time is exponential too, with a factor near 1.07, and four of the loops lacked jitter.
- **Rate limits and groups.** `x/time/rate`, `errgroup` and the backoff libraries block outside `sched.Scheduler`, so the
  simulation could not schedule them. The repair throttle is a priority queue, and the mark rate follows a setting while it waits.
- **Varint readers, 3.** Each has at most nine lines, and a shared package would be longer than all of them.
- **`internal/` is flat.** Directories per layer would show the architecture without the table, but would rewrite most import
  blocks while other changes were in progress.
- **Test-only entry points** in production packages: `cowstore.WithRuntime`, `Machine.ComputeHash`, `Table.Import`,
  `Upload.HasBlocks` and `Cluster.SignalNode`. Tests in other packages call them.

## Second pass, before the first release

The work on speed and scale added about 8,500 lines after commit eb16845. Another reviewer, who wrote none of them, read the
production code among them and followed the three paths again. The reading found no defect that loses data or returns a wrong
answer. It did not cover the new tests, or the Python package.

| path | suspicion | why it holds |
| --- | --- | --- |
| publish | A merge in place overwrites the block into which an append was just moved, whose pointer is not yet in the draft | `checkPointer` refuses every index from `firstMovedIndex` on |
| | A prefetch caches a row that a concurrent batch has replaced | It inserts into the generation in which its read began. The write is in that one, or in a later one that hides it |
| read | The compact route table is old, and a moved block is reported as corrupt | Its routes count as stale, and `checkExhausted` needs one requested after the get began |
| | A block sent from the page cache is damaged, and stays so | The client checks the CRC and calls `CheckBlock`, which reads the copy |
| GC cycle | An abandoned cycle loses its dirty families | Its dirty rows stay, and its deleted row can never be `S` |
| | A peer sweeps while its index serves as the live set | `isAtCycle` compares the swept cycle at the first page and the last |

The layers needed no change, and `deadcode -test` reported nothing. What had suffered was the single line:

| finding | count | now |
| --- | --- | --- |
| lines over 120 columns, some over 160 | 1,126 | wrapped; `make lint` enforces the limit |
| a change of state in the header of an `if`, such as `if count++; count > limit` | over 60 | a statement of its own |
| three or more values in one long assignment | 35 | one assignment each |
| a condition or search written twice: another route without the stragglers, another replica to ask, a disk by its ID | 3 | `hasRouteWithout`, `isReplicaFailure`, `findDisk` |
| a file with two jobs: the mount's spool, and the library's reader | 2 | `mount/local_copy.go`, `admission.go` |
| a property of one connection in `transport.ClientOptions` | 1 | a parameter |

Long conditions in merges, admission and the choice of a leader got names. Three statements of the manual were out of date: who
owns a node's leases, which files a restore needs, and which copies `verify --data` counts.

Eight simulation seeds have the same hash of all requests before and after these changes. That covers the services and the
client; the transport, consensus and the mount rely on their own tests.

Left as they are:

- **Three limits on concurrency or retries**, in `admission`, `catalogserver` and `catalogclient`. One queues by latency, one refuses by
  throughput, and one rations retries. They share a mutex and a counter, and no rule.
- **Two functions that sync a directory.** The store's takes Pebble's `vfs.FS`, and the mount has no other use for Pebble.
- **`state.scanMerged`** is deeply nested, because it must look up the next pending row after every yield.
