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

- **The leader's host is the median's cause.** The kernel's smoothed round trip to it was 7 to 13 ms, against 2 ms between two followers and a least of 0.65. It handled 19,000 packets a second each way, with two serial tunnel processes at
  55% to 64% of a core each. A follower's read waited 6 to 10 ms for its confirmation, and only 1 to 4 ms for its applier.
- **Starved load hosts are the tail's cause.** Three of them lost 3 to 5 of their 8 cores for most of the run, and each is 2.5% of the load. In the worst seconds, over 60% of one host's reads took over 100 ms, and under 1% of the median host's.
  A host's steal during the fill did not predict it, so they cannot be replaced beforehand. The report now has each phase's p99 by load host; its verdicts still count every operation.
- **A guess that was at best partly right:** most spikes coincided with marks of 130,000 to 290,000 nodes a second, so marks are now paced and spread over all hosts. The load hosts' steal peaked in the same seconds, and explains the spikes
  better. Whether the marks caused that steal, on shared machines, is unknown.

**The third question,** written before run 3: with fewer packets at the leader, paced marks, and clients that leave a shedding proxy, do the limits hold for ten minutes and within 5 s of each fault? Does GC keep the space bounded
over many cycles, is every file intact after the power loss, and at which rate does the cluster fail? The first two runs' phases were too short for any of these. It is the whole schedule on the same cluster, for about 30 minutes.
