# Pipelined repair

**Problem.** Repair read, sent, synced and paused for one block at a time: 9% of a hard disk's rate under load.

A write costs two seeks, so the bounds are 68% for 4 MiB, 89% for 16 MiB and 97% for 64 MiB. A write of 64 MiB holds the disk for 690 ms,
beyond the read limit of 500 ms, and three in flight take 192 MiB. Smaller writes under one sync would need unsynced appends in the store.
So a step is four concurrent responses from all holders, written with one sync while the next step is read. Clients see repair's backlog
in a disk's delay, and read elsewhere. The pause remains only above 100 put blocks a second.

**Measured** on 6 modelled disks at 6 publishes/s: 53%, with publish and read p99 of 2.1 s and 313 ms. That misses 80%. Three of the six
disks take part, so clients have little room to avoid them, and puts still go to the disk that is filling.
