# Pipelined repair

**Problem.** Repair read, sent, synced and paused for one block at a time: 9% of a hard disk's rate under load.

A write costs two seeks, so the bounds are 68% for 4 MiB, 89% for 16 MiB and 97% for 64 MiB. A write of 64 MiB holds the disk for 690 ms,
beyond the read limit of 500 ms, and three in flight take 192 MiB. Smaller writes under one sync would need unsynced appends in the store.
So a step is four concurrent responses from all holders, written with one sync while the next step is read. Clients see repair's backlog
in a disk's delay, and read elsewhere. The pause remains only above 100 put blocks a second.

**Measured** on 6 modelled disks at 6 publishes/s: 53%, with publish and read p99 of 2.1 s and 313 ms. That misses 80%. Three of the six
disks take part, so clients have little room to avoid them, and puts still go to the disk that is filling.

## On 36 disks

1 GiB onto a restarted store, beside 38 to 42 publishes/s, which is 70% of the peak. Virtual time, one run each.

| change | share of the disk's rate |
| --- | --- |
| a write runs alone ([disk-scheduler.md](disk-scheduler.md#nearer-to-the-roofline)); 512 MiB, until the last block is received | 71% |
| a store with 16 or more missing blocks in a replica gets a tenth of its uploads | 78% |
| the same, until the last block is durable | 76% |
| the same, with the default `cycle_interval` of 2 h in place of 2 s | **80%** |

The disk was never idle. In the last row, 10% of its time went to the fills' seeks, 6% to the restart, the index and new segments, and 3% to
clients. Publish and read p99 were 549 and 148 ms.

## The foreground after a loss

One server is lost at `-rate 7`, which is 6.5 publishes/s on six disks. Each run has 30 s, and so only 200 publishes.

| | publish p99, ms | read p99, ms |
| --- | --- | --- |
| six disks | 620 | 246 |
| five, no repair | 1,016; 1,213 | 257; 297 |
| five, with repair | 1,312 to 1,934 in four runs | 455 to 595 |
| the same with fills of 8 MiB | 1,621; 1,724 | 461; 577 |
| 18 disks at 19 publishes/s, for 12 s | 538 | 219 |
| 17, with repair on 2.5% of their time | 920 | 272 |

Six disks miss the target of twice: 2.1 to 3.1 times for publishes, and 1.8 to 2.4 for reads. The loss alone raises utilization from 66 to 77%, and
takes 1.6 to 2.0 times. Repair's guaranteed 10% makes that 86% of the remaining time, and a healthy cluster at 90% has about the same p99.
The guess that long fills cause the tail was wrong. Only a smaller share would help, and the data would then have two copies for longer.

## Releasing a partial copy

A store that returned was the newest member, and so read all its blocks before its substitute could drop a few: 671 MB for 13. R13 needs a
check only of the blocks that are released. The member now reads those, or all if the former member has over half, which needs no list of keys.
