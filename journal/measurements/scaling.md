# Scaling up to v0.3.0

This was a page of the manual. [Performance](../../docs/internals/performance.md) has the current figures.

## On one machine

These figures come from the production code on **generated metadata**. Each is from one run, with a warm page cache.

```sh
go test ./test/scale -v -bench BlockServer -benchtime 1x -timeout 0 -scale 1
```

The other benchmarks are `Catalog`, `Mark` and `Cycles`. `-scale` is the fraction of the target size, 0.01 by default.
Allow about 20 GB of disk at full size. Unless noted, they all ran at once on a 32-core AMD EPYC VM with one disk, and
slowed each other.

### Catalog

These are for one replica with TLS, 10 million names and 100 million versions, which take 7.2 GiB. A commit replaces one file
with a clone of another. 512 workers alternate every 2 s between it and a small catalog of 10,000 names, in one run on the 32-core VM.

| measure | target | result |
| --- | --- | --- |
| commits/s, Zipf; uniform popularity | 90% of the small catalog's | 36,960: **85%;** 13,175: **32%** |
| lookups/s, Zipf; uniform popularity | the same | 176,520: 99%; 70,609: **42%** |
| peak memory | 8 GiB | 981 MiB |
| restart after SIGKILL | 10 s | **61 s;** v0.1.0 took 2.2 s after a lighter load |

A large catalog reads a commit's rows on other cores while the log is written, so it needs spare cores, and memory for its files in the
page cache. On an overloaded 8-core VM the uniform rate was **72%** of the small catalog's, and with half of the files evicted it
fell behind 6,000 commits/s.

| v0.1.0, while 6,000 commits/s are offered, of which none failed | p99 | slowest commit |
| --- | --- | --- |
| nothing else | 12 ms | 19 ms |
| a deleted directory of a million files is purged, in 50 s | 26 ms | 47 ms; the target is 100 ms |
| a new replica catches up, in 317 s | 40 ms | 82 ms |

### Block server

Twelve stores hold 1-byte blocks. The sweep is a full pass from a spooled result, and frees one row in eight. The stores take
13 GB. This ran on an 8-core VM shared with other work, at a load average of 30 to 100.

| measure | target | result |
| --- | --- | --- |
| peak memory while filling 100 million rows | 4 GiB | 709 MiB |
| opening those stores after SIGKILL, and reading from every partition | 30 s | 2.0 s |
| sweep of 100 million rows | 10 minutes | 152 s, and 265 s of CPU time |
| peak memory of spooling that result and sweeping | 4 GiB | 2,122 MiB |

### Marking

| measure | target | result |
| --- | --- | --- |
| one billion references, without disk or network | 2 million a second per core | 2.95 million |
| peak memory of four markers together | bounded | 1,707 MiB; 1,144 MiB for a tenth of the references |
| one family of a million unpatched clones | spread over the workers | marked by all 6 block servers |

An incremental cycle costs in proportion to the versions of the families that changed. With 1.1 million versions in the
catalog, all nodes together used 0.28 s of CPU time after a patch in a family with one clone, 0.94 s for one with
100,000, and 5.8 s for one with a million.

### Cluster map

These are for 1,200 machines with 12 disks each, without Raft or the network, on an 8-core VM shared with other work.

```sh
go test ./internal/catalog/placement/... ./internal/catalog/namespace -run '^$' -bench '1200Machines|Leases'
```

| measure | target | result |
| --- | --- | --- |
| heartbeats, 10,000 leases and placement on the leader | one core | 0.3 to 0.5 core, computed from the time of each operation |
| fullest minus emptiest store | 5% | 3.7% |
| bytes moved to a new machine, over its share | about 1 | 1.00 |

The `ClusterMap` benchmark runs three catalog processes for 1,200 emulated servers of 12 stores. At `-scale 1` it can take over 20 GiB.
These are three runs on a 32-core VM at 6,000 commits/s.

| phase | commit p99, with a target of 50 ms | servers that counted as down |
| --- | --- | --- |
| nothing else | 20; 45; 23 | none |
| every GC worker and 2,000 clients start | **71; 78;** 47 | none |
| the same as the leader is killed, outside the election | **319; 368; 102** | **2;** 0; 0 |

Its last phase, in which every server returns from an outage, **failed in two of the three runs.**

## On 32 cores

`faults run --block-servers 100 --catalogs 5 --recorders 3 --rate 100 --duration 3m` passed once on a 32-core VM, at commit e28df79:
36 faults, 787,000 calls, no violation, and the space back in 11 s. Of the 300 publishes/s offered, 199 succeeded; the faults include
losses of quorum and of all servers. The 100 stores keep the one disk saturated.

## On many machines

| run | catalog replicas | block server machines, in 10 racks | client machines | stored |
| --- | --- | --- | --- | --- |
| A, commit 1434b1e | 5 of 8 cores | 120 of 3 cores, with 10 servers each | 36 of 8 cores | 1.1 to 2.2 TB |
| B, an earlier build whose leader served all lookups | the same | 150 of 3 cores, with 8 servers each | 50 of 7 cores | 1.0 to 2.7 TB |

These were VMs whose traffic passes through user-space tunnels. The tunnels took about a third of the CPU time in use, and
processors differed by up to a factor of 2. The clusters used TLS, 64 KiB blocks, `epoch_interval` 2s, `lease_ttl` 30s, `retention`
and `grace_period` 5s, `cycle_interval` 20s and `repair_delay` 90s. Each figure is from one run. In run A the catalog replicas were
restarted twice with [experimental changes](../many-clients.md#the-full-size-run), at about 250 and 330 s.

`cowstore bench --latency-log` gives the latencies,
which for run A are pooled over all processes. Beside the load, `faults record` ([testing.md](../../docs/internals/testing.md)) ran on each client machine.
It recorded 1.2 million calls in run A and 5.6 million in run B, with no broken promise. `cowstore bench` got no wrong answer.

![Rates, latency and space over time](scaling/timeline.svg)

`python3 python/benchmark/plot_scaling.py docs/internals/scaling/timeline.csv` draws the plot.

### Throughput

The target is 6,000 publishes/s with 40,000 reads/s of `studio` from 10,000 clients for 10 minutes, at a p99 of 500 ms and 100 ms.
**It is not met.** The lighter `mix` holds the rate, for the few minutes that it ran.

| workload, with 6,000 publishes/s offered | clients | publishes/s | reads/s | publish p99 | read p99 | failed |
| --- | --- | --- | --- | --- | --- | --- |
| `mix`, 24 MiB files, 150 s after a warm-up of 20 s, while GC freed over 1 TB (A) | 10,044 | 5,991 | 39,977 | **767 ms** | 85 ms | none |
| `mix`, 4 minutes, no sweep running; the worst machine's latency (B) | 50 | 5,999 | 39,984 | 345 ms | 45 ms | none |
| `studio`, 384 MiB files, 80 s (A) † | about 8,500 | **3,438** | 24,833 | **10 s** | **8.5 s** | **24%** |

† About 4,900/s were offered: 47 of the 324 processes timed out while they all created their files at once. The rate fell to
1,900/s during the repair below, and under 1,000/s while the followers were restarted in turn.

`studio` opens a file for almost every read of a quiet client, so it makes about 46,000 lookups a second. Followers serve them, but
each batch needs two round trips through the leader. Under this load a bare round trip to the leader took about 25 ms, and its
state machine was 86% busy. Lookups then took over 200 ms, and the followers refused a third of them. The catalog now prefetches
more rows, which lowered that 86% to 60-70%, and followers no longer wait for the leader's state machine. `studio` has not
been run at this size with both changes. With 837 clients on 100 servers, it held 500 publishes/s at a p99 of about 160 and 60 ms.

Throughput per machine **does not stay within 80%** of the smallest cluster's. This is `mix` for 15 s with 26 operations in flight
per machine. Each run followed a power loss, and the two larger clusters were still syncing.

| block server machines | publishes/s | per machine |
| --- | --- | --- |
| 10 | 1,368 | 137 |
| 20 | 1,862 | 93: 68% |
| 120, from 34 of the 36 client machines | 8,935 | 74: 54% |

Run B reached 11,687 publishes/s with 78,995 reads/s on 150 machines, or 78 for each.

### Failures

| experiment | result |
| --- | --- |
| One mark slowed to last 4.5 minutes, while 10.4 million new blocks were committed, with clones and deletes (B) | Nothing live was freed, and later cycles freed the garbage. The 100 files that were kept, 340 GB, read back byte for byte |
| 6 machines (5%) cut off under `studio` while 0.4 TB was deleted: 3 for 70 s, and 3 for 4 minutes (A) | Two cycles completed without them. Three copies again 106 s after `repair_delay`, and 99% of that within 45 s. They returned 17 s before a sweep, and had swept that cycle 9 s after its release. Repair copied about 40 GB, where the three machines held 42 GB with garbage. Rebalancing then moved 13 GB to the six |
| Half of all data deleted, 1.04 TB, during such an outage (B) | The space was back after 203 s. After the machines' return, 1,055 GB were allocated for 1,042 GB of live blocks, so nothing was revived |
| 3,000 commits/s on ten files; a follower, then the leader, given 50 ms of delay and 20 disk operations a second (B) | The follower cost nothing. The leader was replaced after 1.1 s, and the rate was back after 2 s. No commit failed; p99 was 2.8 s |
| One machine destroyed (B) | Three copies again 102 s later, 12 s after `repair_delay` |
| One rack cut off for 60 s (B) | No operation failed |
| Power loss on every server machine at 6,000 publishes/s (A). The catalog and 3 of each 10 stores lost their unsynced writes | No recorded commit was lost, and the 20 files of 3.4 GiB that were read back in time were intact. A leader answered after about 20 s. **Recovery was slow:** for the remaining minute of load the rate was 2,200 to 3,900/s, and 39% of the publishes timed out. The run ended after 145 s with 1,606 blocks still to sync, and with **3 families skipped** by the first mark. Their errors were not kept; the last row reproduces such skips |
| The same on 20 machines at 1,000 publishes/s, where every store lost its unsynced writes | Healthy after 75 s. The next five cycles skipped no family and found no block missing |
| The same on 22 machines of only 2 cores, which the restart overloads | **The cluster did not recover until the load stopped,** 90 s later: half of the servers missed their heartbeats, and most publishes timed out. The first mark skipped 83 families; each of the four alerts that we kept names a server that did not answer. A full pass then skipped none and found no block missing |

### Repeating the run

The current build has not run at full size, and [a rehearsal at a tenth of it failed](../full-size-run.md).

`scripts/fleet.sh generate DIRECTORY <INVENTORY` builds one commit and configures every node; `scripts/fleet_plan.sh` has the sizes and timers.
Copy the directory to every host, and run each step on all hosts with any parallel shell, as `DIRECTORY/fleet.sh on HOST STEP`.
**Let a step end on all hosts before the next begins.**

1. `start`, `wait`, `throughput`. Repeat these with smaller inventories for the throughput per machine.
2. `prepare`, which stores 1.1 TB. Warm up with `phase warm-25 30 25`, `phase warm-50 30 50` and `phase warm-100 30 100`.
3. `phase target 600 100`, then `delete`.
4. Cut the power of every server machine. Then `boot`, and at once `phase power-loss 120 100`.
5. `phase ramp-125 20 125` and so on, until the load is refused.
6. `finish`, `check`, `farm`, `collect OUTPUT`, `stop`.

`DIRECTORY/fleet.sh report OUTPUT` pools all processes' latencies, writes `timeline.csv`, and prints each requirement as met or missed.
`collect` and `report --metrics` also work during the run.

## Extrapolation to 80 PB

**Nothing in this section is measured.** It assumes 20 billion blocks of 4 MiB, 100 million versions, and 1,200 machines with 12 hard
disks of 100 random reads and 150 MB a second. Each machine then holds 50 million replicas, or 210 TB.

| work | arithmetic | result |
| --- | --- | --- |
| Full mark, disks | 78 million leaves, plus about 6 nodes per version: 680 million reads over 14,400 disks | 8 minutes; 80 at a tenth of each disk's time |
| Full mark, CPU | 174 billion references at 2.95 million a second | 50 s on one core of each machine |
| Full mark, network | 7 TB of nodes, and 60 billion keys of at most 16 bytes | 7 GB per machine |
| Sweep | 50 million rows at 152 s for 100 million, if the index is read from memory or flash | 76 s |
| Freeing 600 TB a day | 450 million replicas | 0.4 holes a second on each disk |
| One 4 PB delete | 208,000 holes on each disk, at an assumed 20 a second | 3 hours, after the 9.5 hours of default delays |
| Repair of one machine | 384 partition replicas of 550 GB, each copied to another disk at 128 MiB/s | 1.1 hours; **2.3 hours** if clients take half of the disks' time |
| Peak load | 300 GB/s written, and 270 GB/s read with the partial blocks of patches | 40 MB/s per disk, and 2 Gbit/s each way per machine |
| Memory | as measured above | about 1 GiB on a catalog replica, and 1 to 2 GiB on a block server that marks and sweeps |

Disks, network and garbage collection have room. What saturates first is the catalog, as in the measurements: the one goroutine that
applies its log, and the leader's network. Repair under load is next, slightly over its target of 2 hours.
