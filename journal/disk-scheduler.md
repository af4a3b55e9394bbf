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

## Misses

- One early run with real processes at 9 publishes/s, on an overloaded 8-core VM, collapsed: each disk refused 126 puts a second and wrote twice
  the useful bytes, and the client was killed, apparently for lack of memory. The scheduler alone does not stop a client from resending three copies.
- Beside a farm that offered 40 publishes/s for 8 s, another user had no failure, but a publish p99 of 2,314 ms against 389 alone, and a read p99
  of 269 against 89. The target is three times, at ten times the peak. Each of the user's requests can wait for two running ones.
- A group with a block of 256 KiB or more still takes two seeks. Preallocated extents are unwritten, so their first write also goes through
  the journal, and writing zeros first costs 42 ms to save 10.
- After the loss of one of six servers at 6.5 publishes/s, the five disks are 84% busy. Publish p99 rose from 1,042 to 2,626 ms and read p99
  from 169 to 907, against a target of twice. Repair took 8% of their time. The part that is due to the lost disk alone was not measured.
