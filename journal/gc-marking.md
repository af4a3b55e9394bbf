# Marking families of many clones, and a billion references

## Problem

Two loads pull in different directions. The benchmark runs a cycle every 2 s over tens of thousands of versions in two
families. A clone with 4 patched blocks has about 5 nodes of its own, 45 KB in all, so 30,000 versions are 1.3 GB of
nodes and 35 million slots, nearly all of them duplicates. A full pass at the target size has billions of distinct
references, and must reach 2 million a second per core in bounded memory.

## Options

| option | verdict |
| --- | --- |
| Fetch every node in every cycle | Not built: 1.3 GB and 150,000 reads every 2 s, by the arithmetic above |
| The client's cache of whole nodes | Not built: it needs the same 1.3 GB, and a smaller LRU cache never hits when every cycle scans in one order |
| Cache a node as its differences from another node at the same position | Chosen: 323 bytes per node by the cache's own accounting, so 48 MiB holds about 30,000 such clones |

The differences also remove the duplicates before the sort. Each base remembers the slots that no live node has shared
yet in this pass; after the first few clones there are none, and a leaf costs one step for each changed slot. The
danger is a base that is itself dead, which must not be marked whole. A property test compares the result with a plain
walk while versions are patched and deleted between cycles.

Nodes are fetched 512 at a time, up to 64 in one request, with a method of the collector's own. The client's read path
sends one request per block and retries for 30 s, which would make a cycle wait for a lost node.

A shard's keys need not fit in memory. The worker sorts and sends them a million at a time, and the receiver merges the
runs during the sweep. So a worker writes nothing to its own disk, and there is no external sort.

## Measurements

One core of an 8-core AMD EPYC VM shared with other work, with nodes served from memory. The load varied a lot, so
only large differences mean anything. Each row adds to the one above.

| change | distinct files, million references/s | 10,000 clones, first cycle | later cycles |
| --- | --- | --- | --- |
| one comparison sort; slots decoded before comparing | 1.7 | 0.91, 1.03 s | 0.11, 0.12 s |
| radix sort by partition; slots compared as bytes | 1.9, 2.3 | 0.68 s | 0.13 s |
| the runs of a chunk share one allocation | 2.5, 3.5, 3.9 | 0.52, 0.58, 1.02 s | 0.10, 0.11, 0.21 s |

The two changes of the second row were timed together. Distinct files compare no slots, so their gain is the sort's.

Wrong guess: that the sort was nearly all of the time for distinct files. It was replaced without a profile, and gained
little. The profile taken afterwards had 56% of the mark in the encoder and 13% in the sort: with 150,000 partitions a
run has about 7 keys, and each run grew a slice of its own.

## Not measured

Marking from hard disks.

A dirty family is always marked whole. When one family has more versions than the cache holds, the rest are fetched
again in every cycle.

## A full pass over a billion references

`BenchmarkFullPass` has three catalog processes, 120 production workers and 6,000 commits a second on one otherwise idle 32-core VM. About 1.2 million versions have 1.0 billion distinct references. Files have 2,000 to 65,000 blocks with a
Pareto distribution, and a tenth of the versions are patches in one family. The servers that the workers call generate the nodes and discard the results, so there is no disk, network or sweep.

| run | plan | shards | half of the workers ended | 90% | the last | last over median | most nodes over median | commit p99, before and during |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, whose CPUs waited 128 s for their host | 1.3 s | 115 | 46.8 s | 47.9 s | 48.8 s | 1.04 | 1.14 | 16; 98 ms |
| 2 | 1.6 s | 115 | 31.0 s | 32.1 s | 33.0 s | 1.07 | 1.14 | 10; 39 ms |
| 3 | 1.6 s | 115 | 28.4 s | 29.5 s | 30.0 s | 1.06 | 1.08 | 9; 33 ms |

No commit failed. The workers share one process and the replicas' cores, which evens out their times and slows the commits, so the nodes are the better measure of the plan. 1.5 is allowed.

**The shards' size now follows the rounds.** It was the largest that the limits allow once there were more shards than hosts. 130 shards on 120 single-server hosts would then end at twice the median, by arithmetic. They now become 217
smaller ones. The benchmark has one round, so only a unit test covers that.

**What the plan cannot see.** It estimates a family by its first version, and a version at up to 131,072 references. Large files that are rewritten whole within one family, or that have millions of blocks, still make uneven shards.
A second attempt does not help there. The plan of 300 million versions is one scan, by extrapolation 6 minutes.

## Servers that are down

On 1,200 servers a mark waited for machines that were cut off (many-machines.md). We reproduced it with 40 servers on a virtual
clock, four of which drop every packet (`TestMarkDoesNotWaitForServersThatTheLeaderReportsDown`). The probe does end the stall, but a
cycle of one shard took 18 s, against 2 to 6 s when healthy: each shard has its own breaker, and pays the timeouts again. The leader
knows after 1.5 s which servers are down, so its routes now name them, and the same cycle takes 2 s. The probe stayed for servers that
only the worker cannot reach, until [hedged reads](full-cluster.md) replaced it.

## A replica that missed the mark

Results go to the holders at the start of each shard, so a replica that joined later, or was away, kept its garbage for another cycle.

| option | outcome |
| --- | --- |
| start no move during a mark | rejected by argument: repair cannot wait, and marks may follow each other without a gap |
| copy a peer's spooled results | rejected by argument: peers delete them after their sweep, and do not know who still needs them |
| sweep from the index of a peer that has swept the cycle | chosen |

This extends R9. After sweeping cycle N, a replica has a row for a block of a closed transaction and an unskipped family exactly if
the block is not dead, which is R11. Its index is thus the live set of a full pass for N, and the store applies R10 to it unchanged.
A joining replica and a release already trust the same listing. The plan still comes from the catalog, so the cycle is released and
the revision is checked. The peer must be at N on its first and last page, in one boot. The cost is one listing per late replica.

## Which replica the marker reads

The marker chose a holder by its own rule, while only the member that readers prefer has a new node in its page cache. Two of three
node reads therefore went to a disk. It now asks the same member as the clients.
