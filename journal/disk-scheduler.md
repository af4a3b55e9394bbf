# One scheduler for each disk

## Problem

v0.1.0 admitted all requests of a server through one 96 MiB semaphore, and then let the kernel order them. On hard disks it
served 2.3 publishes/s, and 1.6 when offered 4. Abandoned puts still ran, and one stalled store held the whole semaphore.

## The model

`diskmodel` wraps a file system: 100 MB/s, 10 ms for each seek, one operation at a time, no cache. A sync of a file that has grown
costs a second seek, for the journal. So does each hole. `test/harddisk` runs the real `studio`, catalog, GC and placement on it in
virtual time, so a loaded machine does not change the figures. CPU and network time are zero there. Index reads and manifest writes
occupy the disk without blocking their caller, because a goroutine that sleeps under a mutex stops the virtual clock.

## Roofline

A publish comes with 6.7 block reads of 52 ms, and writes about 3.4 MB three times: 347 + 102 ms, and 60 ms of seeks if it is
one put. Six disks therefore allow 11.8 publishes/s when they are never idle.

## Design

- **Admission and dispatch are separate.** Admission never waits: it compares the expected delay with the class's limit (reads
  400 ms, puts 2 s). Other users' backlogs count only up to the caller's own, so a farm that fills the queue is refused and another user is not.
- **Start-time fair queueing** divides time 55:25:10:10 among reads, puts, repair and background work, and equally among users.
  Background began at 5%, but one hole for each put needs about 7% at the peak.
- **The queue also forms the groups of writes.** A queue in front of the store's own group commit would release one write at a time on a
  slow disk, and no group would form.
- **Two parameters are fitted** to the measured busy time: the time of a seek and of a byte. Requests run until their estimate reaches 20 ms,
  and at least two do. That is a depth of 2 on a hard disk and up to 256 on flash. A modelled device with 64 channels stays within 2% of its rate.

## What each change gains

| change | before | after |
| --- | --- | --- |
| index tables in memory, 63 bytes a row at 1.05 million rows | 1.9 seeks for a get (reported for 4.2 million rows) | 1.0 |
| 1 MiB of zeros ahead of small puts | 2 seeks for a group | 1 |
| scrub by segment, with 4 MiB windows | 1 seek for each block | 1 for each segment of an idle disk |
| repair's index flushes wait for their share, and block in the model | read p99 of 1,884 ms as repair starts | 444 ms |

Pebble's block cache was rejected for the index: it fills at one seek for 4 KiB, and each compaction empties it. A hash table of locations
would take a third of the memory, but a ranged read also needs the row's digest.

Scrubbing in segment order would check a new segment up to two intervals late. Each segment has a fixed phase instead, from its ID.

## Results

`studio` with 32 clients and files of 256 MiB, in virtual time, before clients reserved their puts. One run each, without errors.
The command is `go test ./test/harddisk -v -run StudioStays -file-mib 256 -rate R -duration D -seed S`.

| offered; duration; seed | publishes/s | publish p99, ms | read p99, ms | disks busy | transferring requested bytes |
| --- | --- | --- | --- | --- | --- |
| 9.3; 60 s; 1 | 8.6 | 2,148 | 410 | 86% | 58% |
| 8.8; 65 s; 3 | 9.0 | 2,154 | 450 | 87% | 58% |
| 9.3; 30 s; 2 | 9.4 | 1,571 | 277 | 90% | 60% |
| 10; 40 s; 1 | 9.1 | 2,753 | **604** | 92% | 63% |
| 9.3; 65 s; 3 | 9.6 | 2,841 | **617** | 92% | 61% |

So 9 is the limit, with no margin. Seeks take 30% of the time, against 19% in the roofline.

## Misses of the first design

- One early run with real processes at 9 publishes/s, on an overloaded 8-core VM, collapsed: each disk refused 126 puts a second and wrote twice
  the useful bytes, and the client was killed, apparently for lack of memory. The scheduler alone does not stop a client from resending three copies.
- Beside a farm that offered 40 publishes/s for 8 s, another user had no failure, but a publish p99 of 2,314 ms against 389 alone, and a read p99
  of 269 against 89. The target is three times, at ten times the peak. Each of the user's requests can wait for two running ones.
- A group with a block of 256 KiB or more still takes two seeks. Preallocated extents are unwritten, so their first write also goes through
  the journal, and writing zeros first costs 42 ms to save 10.
- After the loss of one of six servers at 6.5 publishes/s, the five disks are 84% busy. Publish p99 rose from 1,042 to 2,626 ms and read p99
  from 169 to 907, against a target of twice. Repair took 8% of their time. The part that is due to the lost disk alone was not measured.

## Nearer to the roofline

The model now counts seeks by cause. At 9.4 publishes/s they took 30% of the time: reads 11.3, writes 6.3, the journal 3.5, holes 1.8, and the index, GC's
spool and directories 7.4. There were only 4.1 groups a second, so a third of the writes' seeks came from reads between a group's 4 MiB pieces.

Each row adds to the one above. `-rate 11 -duration 60s -file-mib 256` serves 10.15 publishes/s and 73 reads/s in all. One run each; equal runs differ by 10% in p99.

| change | publish p99, ms | read p99, ms | disks busy |
| --- | --- | --- | --- |
| none | 4,166 | 2,879 | 99.3% |
| the delay by which readers choose a replica counts the running work, and half of the queued puts | 3,860 | 1,542 | 99.1% |
| a write runs alone | 1,900 | 900 | 97.6% |
| puts yield to reads for 300 ms, unless their group is full | 1,876 | 518 | 96.1% |
| long reads run alone too, and the index compacts less often | 1,396 | 502 | 95.1% |
| **as committed,** with 400 ms and the clients' overload control | 1,406 | 475 | 94.8% |

Yielding for 600 ms, groups of 160 ms and a weight of 0.15 for queued puts gave read p99s of 469 to 550, and were not adopted. The delay was first 40 seeks, but the
fitted time of a seek varied from 12 to 22 ms for a true 10, because nearly all requests have one size. It now follows the time of a byte.

| run | publishes/s | publish p99, ms | read p99, ms |
| --- | --- | --- | --- |
| seeds 2; 3, at `-rate 10` | 10.0; 10.3 | 1,690; 2,195 | 491; 466 |
| no GC cycle, at `-rate 11.7` for 40 s | 10.6 | 1,197 | 381 |
| real processes on a shared 8-core VM, `--rate 10.3` | 9.6 | 1,500 | 499 |
| the same at 10.5; and again at a load average of 33 | 9.9; 9.8 | 1,756; **4,092** | **694; 4,086** |

That is 86% of the roofline of 11.8. Of the rest, 5% is idle time, without which the queues grow, and 8% is GC, whose cycle takes 2 s here and 2 h by default.
Skipping cycles on a busy disk would recover about 5%, but only in the benchmark, so it was not done. With one request at a time, a server that waits for a core also
leaves its disk idle: the last run counted 98% as busy, against 92% in virtual time. Two reads at a time did not help (686 ms).

**One seek for a large group is still missed.** The journal's seek takes 2.7% of the time, because 5.7 puts share 3.3 groups. Only overwriting allocated space
avoids it. Reusing dead extents in place would save that and the holes, 4.6% together. But recovery would have to search those extents, `sendfile` could
send another block's bytes, and a growing store would gain nothing. It was not built.

## The index of a full store

With 4.2 million rows in 32 partitions, each flush of 64 new rows cost 32 MB of writes, 32 MB of reads and 65 seeks: 1.3 s outside the scheduler, for each 256 MiB
of puts. A flush spans all partitions, so every second one rewrote Pebble's base level of up to 64 MiB. With a base level of 1 MiB, compacted after four flushes,
it costs 0.7 MB, 0.2 MB and 7 seeks, or 0.08 s. That is the mean of 64 flushes, too few to reach the lower levels.

Twelve such stores peaked at 3,780 MiB during a full sweep, against the target of 4 GiB (`go test ./test/scale -bench BlockServer -scale 0.504`, on a 4-core VM).

A block server's 247 MiB at 64 KiB, against v0.1.0's 192, was measured at 1.5 times the rate. At an equal 300 publishes/s they take 88 and 92 MiB. In heap profiles on 8 cores, the
only large new item was the cache of tree nodes, 7 MiB, which Go's collector doubles. No profile was taken on 32 cores.

## One of 12 disks hangs

`TestHungDiskSparesItsNeighbours` has three servers of 12 disks, at 27 publishes/s. On the other 11 disks, p99 went from 120 to 93 ms for gets and from 289 to 293 for puts.
It has no sockets, so it leaves out that a connection's reads share 24 MiB.

It also found a publish p99 of 8 s. A put left a straggler only for a partition without that *server*, and three machines have none. It now settles for another
disk of a server that answers pings: 458 ms. With two disks in a server, some runs still took 15 s, because the put had excluded the only other disk for being 45 ms late.
Such exclusions now end after eight times the straggler's delay.
