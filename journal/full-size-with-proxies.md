# The main job at full size, behind proxies

**The first question,** written before the cluster was started: with proxies and flow control, does `studio` hold 6,000 publishes and 40,000 reads a second from 10,000
clients on 1,200 block servers? Where does the time go, and what fails after a mass start, a killed leader, lost proxies, a cut rack, four times the load and a power loss?
[The catalog alone](catalog-alone.md) answered this for lookups and commits. It had no block traffic, no merges, no marking and eight servers' heartbeats, and the
[baseline](full-size-baseline.md)'s collapse needed those. The costs in doubt grow with proxies times servers and with each host's packet rate, so no smaller cluster shows them:
912 cores, with short phases, for about 13 minutes.

## Run 1, on 28f3728e

One run of `scripts/fleet.sh`, 236 core-hours: 5 replicas on VMs of 8 cores, 120 hosts of 3 cores with 10 block servers each, 64 proxies on 3 cores each, and 40 load hosts of 8 cores with 250 clients each, as 120 users
who are no administrators. The least round trip was 2 ms, and each VM's traffic passes through a single-threaded tunnel process. A load host runs 5 processes where the baseline ran 10, because the stores have no room for more
processes' files and their garbage. So there are half as many distinct files, each twice as busy. A rack is a twelfth of the block servers and proxies, and has no catalog replica.

**The answer:** the target's rate is served, where v0.3.0 served 773 publishes a second, but **no phase met the limits,** and the cluster never recovered from the power loss.
The four recorded histories passed the checker. 199 of the 200 load processes reported no wrong answer; one was ended for a stack dump, which was not fetched. None of them exited by itself.

| phase | publishes; reads a second | publish p50; p99 | read p50; p99 | failed publishes; reads |
| --- | --- | --- | --- | --- |
| all clients start, 50 s | 5,990; 39,870 | 87 ms; 2.8 s | 34 ms; 1.5 s | 0; 0 |
| target, 70 s | 5,900; 39,810 | 78 ms; 78 s | 32 ms; 5.4 s | 0.09%; 0.01% |
| leader killed, 40 s | 5,800; 39,950 | 150 ms; 120 s | 46 ms; 2.8 s | 0.07%; 55 |
| rack cut, 51 s | 5,840; 39,790 | 86 ms; 61 s | 34 ms; 1.5 s | 0.7%; 0.7% |
| four times the load, 30 s | 8,500; 82,500, of which 364; 1,361 were timely | 10 s; 280 s | 8.3 s; 35 s | 31%; 24% |
| the 175 s after the power loss | under 1,800; 3,500 to 38,000 | | | 61% to 100%; 16% to 76% |

| target, ms | limit | typical | slowest 1% |
| --- | --- | --- | --- |
| publish | 22 | **78** | 212,000 |
| lookup; tree walk; put; commit | 6; 4; 5; 7 | 21; 10; 23; 21 | 57; 532; 77; 976 |
| in no call | 0 | 1.5 | **209,500** |
| read | 10 | **31** | 94,600 |
| lookup; tree walk and data | 6; 4 | 17; 12 | 120; 28,800 |
| in no call | 0 | 0.3 | **65,300** |

| target, cores | in cowstore | in the tunnel and the kernel | waiting for disks | stolen | idle |
| --- | --- | --- | --- | --- | --- |
| block servers, 360 | 57 | 70 | 17 | 40 | 177 |
| proxies, 192 | 39 | 62 | 0 | 17 | 75 |
| replicas, 40 | 15.5 | 6 | 1 | 2 | 15 |
| clients, 320 | 47 | 39 | 0 | 36 | 199 |

A publish with its reads cost 26 ms of CPU time in our processes, against the baseline's 59. The fill took 29 s on half of the load hosts, 31 s on 90%, and 38 s on the last, so the baseline's long tail is gone.

### Why the last ones were last

1. **Clients never left a slow proxy.** At any time three to six proxies lost 0.8 to 1.3 of their 3 cores to other tenants. Those took 160 ms for a tree walk where the median proxy took 12, shed nearly all of the 1,190 requests a second
   that were shed, and kept their full share of the clients. A shed client then held off for seconds instead of using its other proxy, and an operation had no deadline of its own.
2. **GC marked on three hosts.** Idle workers got shards in the order of their addresses, so the 10 to 30 shards of a cycle went to the servers of two to four hosts. Those fetched 20,000 to 35,000 nodes a second each, a cycle took 50 to 270 s,
   and garbage filled the stores after seven minutes. One machine cannot show this: all of its servers share a host. A host now gets a second shard only after all have one.
3. **After the power loss all clients fell back to the replicas,** whose memory for requests their waiting calls then filled. The proxies got no answers, reported that there was no leader, and so kept the clients away.
4. A slow client host is part of the tail too. In the run's best 10 s, the reads' p90 was 59 to 73 ms on hosts that lost up to 1.9 of 8 cores, and 140 ms on the one that lost 3.5.

**Wrong guess:** that the hosts which marked had caused the shedding. The metrics of each proxy refuted it within minutes.
**Mistake:** the side loads came after the power loss, so they measured only its collapse.

**The second question,** written before run 2: with a timeout for each operation, reads that hedge to a second proxy, marking on many hosts and a paced fallback to the replicas, do the tails and the collapse go, and what
is the next limit? Each cause of run 1 needed hosts of unequal speed or 10,000 clients' packets at the replicas, so the cluster is the same. The side loads now come before the overload.

## Run 2, on 06138958

The same cluster on other hosts, 216 core-hours. **No operation failed through a killed and a paused leader, lost proxies and a cut rack, and the cluster recovered from the overload and the power loss. The reads' p99 missed its limit in every phase.**
All 200 load processes reported no wrong answer, and the four histories passed.

| phase | publish p50; p99 | read p50; p99 | read p99 of the median load host | hosts within 100 ms, of 40 |
| --- | --- | --- | --- | --- |
| target, 80 s | 72; 380 ms | 29; **140 ms** | 87 ms | 32 |
| rack cut, 41 s | 65; **760 ms** | 28; **260 ms** | 85 ms | 37 |
| 2,700 merged commits a second, whose p99 was 460 ms | 67; 270 ms | 28; **110 ms** | 76 ms | 37 |
| 64 large commits, of which 10 of 76 failed | 82; 340 ms | 30; **120 ms** | 95 ms | 32 |
| 3,000 strict writers, at **16** a second | 72; 430 ms | 30; **160 ms** | 86 ms | 33 |

Under four times the load, 6,051 publishes and 37,629 reads a second were timely. About 1% of the operations then took 15 to 25 s for another 20 s, and for the 50 s after the power loss.

| target, ms | limit | typical | slowest 1% |
| --- | --- | --- | --- |
| publish | 22 | **72** | 712 |
| lookup; tree walk; put; commit | 6; 4; 5; 7 | 20; 7; 19; 23 | 142; 95; 173; 205 |
| read | 10 | **29** | 287 |
| lookup; tree walk and data | 6; 4 | 17; 9 | 131; 128 |

| target, cores | in cowstore | in the tunnel and the kernel | stolen | idle |
| --- | --- | --- | --- | --- |
| block servers, 360 | 60 | 72 | 28 | 184 |
| replicas, 40 | 13 | 5 | 4 | 17 |
| clients, 320 | 48 | 35 | 36 | 201 |

- **The leader's host is the median's cause.** The kernel's smoothed round trip to it was 7 to 13 ms, against 2 ms between two followers and a least of 0.65. It handled 19,000 packets a second each way, with two serial tunnel processes at
  55% to 64% of a core each. A follower's read waited 6 to 10 ms for its confirmation, and only 1 to 4 ms for its applier.
- **Starved load hosts are the tail's cause.** Three of them lost 3 to 5 of their 8 cores for most of the run, and each is 2.5% of the load. In the worst seconds, over 60% of one host's reads took over 100 ms, and under 1% of the median host's.
  A host's steal during the fill did not predict it, so they cannot be replaced beforehand. The report now has each phase's p99 by load host; its verdicts still count every operation.
- **A guess that was at best partly right:** most spikes coincided with marks of 130,000 to 290,000 nodes a second, so marks are now paced and spread over all hosts. The load hosts' steal peaked in the same seconds, and explains the spikes
  better. Whether the marks caused that steal, on shared machines, is unknown.

**The third question,** written before run 3: with fewer packets at the leader, paced marks, and clients that leave a shedding proxy, do the limits hold for ten minutes and within 5 s of each fault? Does GC keep the space bounded
over many cycles, is every file intact after the power loss, and at which rate does the cluster fail? The first two runs' phases were too short for any of these. It is the whole schedule on the same cluster, for about 30 minutes.

## Run 3, on d9139906

The whole schedule, 530 core-hours, of which about 65 were lost when three VMs did not receive the build and the start was repeated. A load host ran 4 processes of 63 clients, so there were 10,080 clients.

**The answer:** for ten minutes the cluster served the target's rate without one failure in 27.6 million operations, with no change of leader, and with 28 GC cycles and no overdue garbage. Publishes met their limit.
**Reads missed theirs, at 140 ms.** No fault failed an operation until the overload. **After the power loss the stores filled, and GC did not free them in the remaining 190 s.** So the ramp, the strict writers and the idle leader
were not measured, and the rate at which the cluster fails is still unknown. Under four times the load it served 10,500 publishes and 63,300 reads a second.

| phase | publish p50; p99 | read p50; p99 | read p99 of the median load host | failed | within the limits from second | required |
| --- | --- | --- | --- | --- | --- | --- |
| all clients start | 87; 570 ms | 27; 360 ms | 350 ms | 0 | 3 | 60 |
| target, 600 s | 79; 350 ms | 26; **140 ms** | 70 ms; 31 of 40 within 100 | 0 | | |
| leader killed | 94 ms; 4.6 s | 30 ms; 1.6 s | 1.6 s | 0 | **never** | 5 |
| leader paused | 86 ms; 2.4 s | 27; 520 ms | 420 ms | 0 | **36** | 5 |
| a quarter of the proxies killed | 85; 290 ms | 28; 120 ms | 97 ms | 0 | **never** | 5 |
| rack cut for 30 s | 80; 340 ms | 25; 110 ms | 70 ms | 0 | 2 | 5 |
| 3,000 merged commits a second, whose p99 was **590 ms** | 86; 430 ms | 26; **140 ms** | 79 ms | 0 | | |
| 64 large commits: **6 of 89 failed,** overtaken by 5 s | 98; 360 ms | 26; **120 ms** | 83 ms | 0 | | |
| four times the load: 8,587 publishes and 49,233 reads a second were timely | 220 ms; 13 s | 65 ms; 17 s | | 55%; 59% | **17** after its end | 10 |
| power loss | 130 ms; 33 s | 35 ms; 33 s | | 8% | **never** | 60 |

"Never" means that some later window of the phase missed a limit, mostly the reads' 100 ms, which the steady state misses too. By each second's p99, publishes were under 500 ms from 8 s after the kill, 5 s after the pause and 1 s after
the proxies' loss. Both kinds were near their limits from 46 s after the power loss, until the stores were nearly full 20 s later.

| target, ms | limit | typical | slowest 1% |
| --- | --- | --- | --- |
| publish | 22 | **79** | 640 |
| lookup; tree walk; put; commit | 6; 4; 5; 7 | 16; 6; 15; 39 | 135; 97; 191; 138 |
| read | 10 | **25** | 279 |
| lookup; tree walk and data | 6; 4 | 14; 8 | 122; 127 |

The limit is the baseline's, plus 2 ms for the proxy's hop in each step. So a typical publish takes 3.6 times the limit, and a read 2.5 times. Sharing packets added 16 ms to a commit, and took 3 ms from a lookup.

| target, cores | in cowstore | in the tunnel and the kernel | waiting for disks | stolen | idle |
| --- | --- | --- | --- | --- | --- |
| block servers, 360 | 65 | 78 | 14 | 29 | 174 |
| proxies, 192 | 35 | 62 | 0 | 14 | 81 |
| replicas, 40 | 13 | 5 | 1 | 4 | 17 |
| clients, 320 | 44 | 41 | 0 | 30 | 206 |

That is 26 ms in our processes for each publish with its reads. The machines mostly waited, for round trips through busy tunnels. The last ones were last by host: the worst load host's read p99 was eight times the median host's.

**Checks.** The four histories passed, two of them in a second attempt after the first had timed out. All 40 fill files were intact after the power loss. 143 of the 160 load processes reported, with no wrong answer; all had to be
interrupted, because their uploads waited for space. 16 were never asked, and one had panicked in `exportTreeNodes` after a failed upload, which the simulation found at the same time and 2e5fc841 fixes.
**`verify --data` did not finish:** about 200 ran at once on the full cluster, and their handshakes timed out. The nine that ended found no unreadable block among 5,798.

### Why the stores filled

Deferred purges keep up to six cycles of garbage, and the cycles took 40 to 80 s from the rack cut on. The overload then added 140 GB in a minute. The power loss discarded a cycle's spooled results, which are not synced, so that
cycle freed nothing. The next one began with the stores at 91%. Once they were full, its workers fetched 1,000 to 8,000 nodes a second in all, against 150,000 before. Meanwhile clients asked for writable partitions 15,800 times a second,
block servers refused 8,900 requests a second, up to 2,700 on one host, and leadership moved three times. That each round of a mark waited for those hosts is a guess ([full-1](bugs/bug-full-1-full-cluster-under-load-stalls-gc.md)).

### What stood in the way

| obstacle | measurement |
| --- | --- |
| A full cluster under load stalls its own GC | above |
| Load hosts that other tenants starve | 9 of 40 hosts missed the reads' limit, and the median host's p99 was 70 ms |
| A lookup takes 2.4 times its limit | 14 ms; in run 2 most of it was the round trip to the leader's host |
| The backlog of an election drains slowly | the new leader was elected in 1 s, and publishes needed 8 |
| Large commits wait longer than their timeout | p99 30 s |
| The proxies' hosts limit an overload | 15 of their 192 cores were idle in run 1's |

For the next run: put the ramp and the strict writers before the overload, give the history checker 90 s, and verify with `verify --start`.

**The fourth question,** written before run 4: with hedged marks, a quiet full cluster, a faster failover, staged commits and serial patches, do the limits return in time after each fault, and does GC survive the overload and
the power loss? At which rate does the cluster fail, and do the limits hold when all file data bypasses the proxies? Three starved load hosts made 1.13 of run 3's 1.61% of slow reads, so is the reads' tail gone on 64 smaller load hosts?
Each of these failed only with 10,000 clients' packets and hosts of unequal speed, so the servers are the same. Half of the load hosts have 4 cores and half 6, and one block server host of each rack runs with `GOMAXPROCS=1`. The phases are short, about 11 minutes in all.

## Run 4, on 9eee8f7f

One run of 264 core-hours, with 10,176 clients in 192 processes, as 128 users. **The measurement changed:** `studio` had counted, as part of a publish, its own wait after the acknowledgement for the expected content
of the clone's source. That wait was most of run 3's "slow backlog". A publish now ends at its acknowledgement, as its definition says, so the publishes' tails of runs 1 to 3 are not comparable.

**The answer:** the target's limits held for 100 s, the reads' by 2 ms. A paused leader and lost proxies cost 4 s. Merges and strict writers met their rows. GC no longer stalls, but **it fell behind, and the stores filled again** at second 600.
The latency limits fail between 6,000 and 9,000 publishes a second, and the throughput ends near 9,100 publishes and 67,000 reads.

| phase | publish p50; p99 | read p50; p99 | read p99 of the median load host | failed | within the limits from second | required |
| --- | --- | --- | --- | --- | --- | --- |
| all clients start, 30 s | 68; 420 ms | 24; 280 ms | 250 ms | 0 | **never** | 60 |
| target, 100 s | 75; 270 ms | 25; 98 ms | 70 ms; 55 of 64 within 100 | 0 | | |
| leader killed, 40 s | 76; 790 ms | 26; 330 ms | 280 ms | 0 | **never** | 5 |
| leader paused | 77 ms; 2.2 s | 27; 780 ms | 770 ms | 0 | 4 | 5 |
| a quarter of the proxies killed | 72; 230 ms | 26; 100 ms | 85 ms | 0 | 4 | 5 |
| 2,800 merged commits a second, whose p99 was 350 ms | 79; 260 ms | 27; **110 ms** | 87 ms | 0 | | |
| 64 large commits: 5.4 a second, none failed, **overtaken by 4 s** | 89; 290 ms | 31; **120 ms** | 120 ms | 0 | | |
| 3,000 strict writers, at 804 a second | 69; 220 ms | 25; 90 ms | 78 ms | 0 | | |
| 9,000 publishes a second | 160 ms; 2.5 s | 50 ms; 1.3 s | | 0.1% | | |
| four times the load: 7,827 publishes and 50,862 reads a second were timely | 170 ms; 21 s | 62 ms; 22 s | | 60%; 56% | **11** after its end | 10 |
| power loss | 120 ms; 29 s | 34 ms; 29 s | | 9% | 55 | 60 |
| the first 35 s of direct transfers from 8 KiB, with 48,800 dials a second | 200 ms; 2.2 s | 62 ms; 1.2 s | | 10%, for space | | |

Both "never"s are the steady tail: the reads' p99 was back at 130 ms 2 s after the start and the kill, and then varied between 66 and 480 ms by the second.

| target, ms | limit | typical | slowest 1% |
| --- | --- | --- | --- |
| publish | 22 | **75** | 406 |
| lookup; tree walk; put; commit | 6; 4; 5; 7 | 17; 7; 15; 33 | 71; 49; 134; 92 |
| read | 10 | **25** | 165 |
| lookup; tree walk and data | 6; 4 | 15; 8 | 78; 68 |

| cores: target; four times the load | in cowstore | in the tunnel and the kernel | waiting for disks | stolen | idle |
| --- | --- | --- | --- | --- | --- |
| block servers, 360 | 60; 104 | 72; 111 | 14; 12 | 24; 25 | 190; 108 |
| proxies, 192 | 37; 52 | 59; 75 | 0 | 12; 23 | 85; 42 |
| replicas, 40 | 13; 19 | 6; 6 | 1 | 3; 1 | 17; 13 |
| clients, 320 | 47; 85 | 40; 64 | 0 | 27; 22 | 207; 147 |

That is 26 ms in our processes for each publish with its reads. The last ones were last by host again: 8 of the 64 load hosts lost over 1.2 cores, four of each size, so smaller hosts are starved as often, but each is less of the load.
Block servers with `GOMAXPROCS=1` used 0.44 cores a host instead of 0.51, for 4% fewer requests.

**Checks.** All 192 load processes ended by themselves and reported no wrong answer, and the 64 fill files were intact. **Three of the four histories failed,** each on one property: after the power loss, garbage was past
its 227 s while `status` was healthy. The verification on the block servers had checked the indexes of 1.37 million versions, without damage, when its 60 s ended.

**Space.** The stores held 346 GB at the start, 575 GB at second 220 and 793 GB before the power loss. Most cycles swept 250 MB/s against 1,200 written, and from the overload on a cycle took 60 to 80 s and freed about 20 GB.

**The fifth question,** written before run 5: the garbage was a backlog of purges, whose rate the Raft round trip had bounded. With that fixed, do the limits hold for ten minutes with bounded space, and through the whole schedule?
What do 10,000 followers cost, what does an idle leader use, is every version intact after the power loss, and where do direct transfers settle? Run 4 omitted these, and the rack cut. All load hosts have 4 cores, and
every second one runs its processes with `GOMAXPROCS=1`. Replacing the starved load hosts beforehand was rejected: the worst one of run 4 was not among the six worst of its first 25 s.

## Run 5, on e182e1ac

One run of the whole schedule, 562 core-hours on 848 cores. These hosts were slower: the least round trip was 3 ms, and the same load took 14% more of the proxies' hosts. The block servers and half of the load processes had `GOMAXPROCS=1`.
No run separates those causes from the code's changes, so a regression since run 4 is not excluded.

**The answer:** space is bounded: the stores held 419 to 447 GB through ten minutes and 28 cycles, and at most 505 GB later. **The reads' limit was missed in every phase, and three things collapsed:** the loss of a quarter of the proxies,
the start of 10,000 followers, and the catalog after the power loss.

| phase | publish p50; p99 | read p50; p99 | failed | publish p99 under 500 ms again after |
| --- | --- | --- | --- | --- |
| all clients start | 93 ms; 3.3 s | 36 ms; 3.2 s | 0 | |
| target, 600 s | 86; 340 ms | 31; **150 ms,** and 120 on the median load host | 0 of 27.7 million | |
| leader killed | 82 ms; 1.7 s | 31; 730 ms | 0 | 5 s, and then about 500 ms |
| leader paused | 79 ms; 3.6 s | 31 ms; 1.1 s | 0 | **8 s** |
| a quarter of the proxies killed for 30 s | 120 ms; 24 s | 49 ms; 24 s | **1.7%** | |
| rack cut for 30 s | 83; 450 ms | 31; 190 ms | **0.2%** | |
| 2,770 merged commits a second, whose p99 was **520 ms** | 89; 270 ms | 33; **140 ms** | 0 | |
| 64 large commits: 5.1 a second, none failed, overtaken by 1 s | 90; 330 ms | 33; **160 ms** | 0 | |
| 3,000 strict writers, at 918 a second | 76; 310 ms | 29; **150 ms** | 0 | |
| 10,000 followers start | 920 ms; 32 s | 110 ms; 2.8 s | **75%** | |
| four times the load: 7,623 publishes and 40,594 reads a second were timely | 150 ms; 18 s | 63 ms; 21 s | 66% | 7 s after its end |
| power loss | | | **all** | **never** |

| target, ms | limit | typical | slowest 1% |
| --- | --- | --- | --- |
| publish | 22 | **86** | 518 |
| lookup; tree walk; put; commit | 6; 4; 5; 7 | 20; 8; 18; 36 | 125; 75; 135; 114 |
| read | 10 | **31** | 253 |
| lookup; tree walk and data | 6; 4 | 17; 11 | 124; 98 |

The limit is that of a round trip of 2 ms, as before, so it is too low for this run.

| target, cores | in cowstore | in the tunnel and the kernel | waiting for disks | stolen | idle |
| --- | --- | --- | --- | --- | --- |
| block servers, 360 | 59 | 88 | 16 | 19 | 178 |
| proxies, 192 | 39 | 69 | 0 | 12 | 71 |
| replicas, 40 | 14 | 6 | 1 | 1 | 18 |
| clients, 256 | 45 | 47 | 0 | 18 | 147 |

That is 26 ms in our processes for each publish with its reads. Load processes with one thread used 19% less CPU time than those with two, at the same p99 in a sample of 50 s.

### Why the last ones were last

1. **The proxies' hosts had no reserve.** A host's serial tunnel ends at about 2.05 busy cores. They averaged 1.70 at the target, against 1.49 in run 4, and the 48 survivors of the fault sat at 2.04. So that fault was an overload,
   and every backlog drained slowly. This time the tail was common to all load hosts.
2. **GC adds to it.** In the third of the 5 s intervals without marks, the reads' p99 was 114 ms, and in the other two thirds 184 and 134.
3. **The followers never started.** Their first `ListChanges` calls took the replicas from 14 to 27 cores at 1,900 calls a second, and leadership moved twice ([followers-1](bugs/bug-followers-1-mass-start-stalls-catalog.md)). The collapse lasted through both ramps, which so measured nothing.
4. **After the power loss, status requests starved one replica,** whose answer the others needed ([power-1](bugs/bug-power-1-status-requests-starve-election.md)). Two restarts did not help, not even with the clients cut off, since the block servers' requests sufficed.
   With the fix on that replica alone, and the clients gone, the same cluster had a leader 5 s later.

**Idle,** from 60 s after the load, with 10,176 leases of 30 s and an epoch every 2 s: the leader used **0.9 to 1.2 cores,** a follower about 0.45, all block servers 6 to 11, and all proxies 2.4 to 6. Purges and GC cycles had not ended.

**Checks.** After that recovery the 64 fill files were intact, and the block servers verified the indexes and one copy of the data of all 1,780,990 versions in 30 s, without damage. 60 of the 64 load hosts reported, with no wrong answer; their processes had to be interrupted.
**The four histories were not checked:** their hosts' step timed out during the outage, and by mistake it was not repeated before the cluster was given back. The direct transfers fell into the outage.

## What stands in the way

| obstacle | measurement |
| --- | --- |
| The proxies' hosts, through whose tunnels each read's 64 KiB passes twice | they end at 9,100 publishes a second in run 4, and at 7,900 in run 5; 64 of them leave no reserve for losing 16 on slow hosts |
| Load hosts that other tenants starve | one of them caused half of run 4's slow reads |
| GC's marks and sweeps | 20 to 70 ms of the reads' p99 |
| A lookup takes 2.5 times its limit, and a commit 5 times | 15 and 33 ms, of which the replica has about 8 each |
| A mass start of followers | followers-1 |

For the next run: use about 90 proxies, put the followers after the ramps, and repeat the power loss under load.
