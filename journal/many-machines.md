# What only many machines can show

Written before the first multi-machine run.

6,000 publishes/s of 64 KiB blocks write about 5 GB/s with replication. One VM's disk takes 1.3 to 2 GB/s, and has 24 to 80 GB. So these
questions remain after any single-machine run:

1. Does throughput per machine hold as machines are added, or does the catalog leader, marking or connection set-up take over?
2. Do 1,200 block servers and 10,000 clients, with real heartbeats, polls and leases, leave the leader room for 6,000 commits/s?
3. Do mark, sweep and repair stay correct and finish with 2 TB on disk, when whole machines lose power, vanish or are cut off?

The plan is a rehearsal on about 20 machines, then the smallest cluster whose disks hold 2 TB plus the garbage in flight.
