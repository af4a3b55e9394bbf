# The catalog alone, behind proxies

**The question,** written before the cluster was started: with proxies, credit windows and paced consensus, does the catalog serve
6,000 commits and 40,000 lookups a second from 10,000 clients within the latency limits, through a killed and a paused leader, lost proxies and four times the load?
What saturates first? The [baseline](full-size-baseline.md) failed on each catalog host's packet rate and on round trips between hosts, which processes on one machine
do not have. The smallest cluster that shows them is the baseline's second one, of 160 cores, for about 10 minutes.

**The second question,** written after the first run: the credit windows and the client's hold-off explained that run's misses, in the metrics and in a simulation.
Do the new ones meet the limits on hosts that stall, and what limits the rate at four times the load once the proxies' hosts do not? The same 160 cores are divided into 16 proxies and 16 load hosts.

**The third question,** written after the second run: its tails came from proxies that kept reading from a follower whose applier lagged. Do they go once
reads move to the fastest replica? A lag needs hosts of unequal speed, so the cluster is the same.

**The answer:** at the third run the catalog serves the target's rate within the limits, loses no operation to any of the faults, and does not collapse under four times the load.
It misses the times of recovery after a change of leader and after overload. What saturates first is the one goroutine that applies the log, on the slowest follower.

## The runs

Three single runs of `scripts/fleet.sh` with `fleet_plan_catalog.sh`, of about 22 core-hours each: 5 replicas on VMs of 8 cores, 8 block servers, and 10,000 clients of `bench catalog` with default options, as 100 or 112
users who are no administrators. The least round trip was 2 ms. Each VM's traffic passes through one single-threaded tunnel process, which saturates at roughly 130,000 TCP segments a second.
Every answer was checked, and two recorders' histories passed the checker in each run. A fault lasts for the first half of its phase of 60 s. The clients connect before the first phase, so it is no mass start.

**The hosts differ between the runs,** so a difference between two columns is not the code's alone. Other tenants took 2.9, 7.2 and 5.4 of the replicas' 40 cores at the target's rate.

| 6,000 publishes and 40,000 reads a second | required | 1: 8 proxies | 2: 16 proxies, large windows, graded hold-off | 3: reads follow the fastest replica |
| --- | --- | --- | --- | --- |
| publish p50; p99 | 500 ms | 46 ms; **2.5 s** | 43 ms; **620 ms** | 27 ms; 130 ms |
| read p50; p99 | 100 ms | 23 ms; **4 s** | 25 ms; **340 ms** | 16 ms; 84 ms |
| leader killed: failed; within the limits from second | 0.1%; 5 | **1.1%; never** | 0; **55** | 0; **22** |
| leader paused: the same | | **7.5%; never** | 0; **never** | 0; **54** |
| a quarter of the proxies killed: the same | | **4.0%; never** | 0; **never** | 0; 1 |
| four times the load: publishes; reads a second served | | 6,100; 35,800 | 10,900; 68,800 | 13,900; 105,900 |
| of those, within the latency limits | 6,000; 40,000 | **3,900; 13,600** | **4,100; 19,300** | 9,000; 69,600 |
| within the limits afterwards from second | 10 | **never** | **never** | **22** |
| changes of leader without a fault | 0 | 0 | 0 | 0 |
| the busiest replica 15 to 30 s after the load ends | 0.5 cores | not sampled | **2.5** | **3.4** |

"Never" means not within the phase. v0.3.0 served 3,300 commits and 8,700 lookups a second at four times the load, and the prototype of a proxy 20,900 and 72,900, with a p99 of 30 s.

## Where the time goes

Run 3, at the target's rate. "Typical" is the mean of the 40th to 60th percentiles. The limit is the baseline's, plus 2 ms for the proxy's hop. The last two columns are means over all requests.

| ms | limit | typical | slowest 1% | in the proxy and behind it | in the replica |
| --- | --- | --- | --- | --- | --- |
| publish | 13 | **26.3** | 234 | | |
| lookup | 6 | 15.0 | 165 | 14.5 | 9.9 |
| commit | 7 | 10.4 | 58 | 7.9 | 5.0 |
| late start, and in no call | 0 | 0.9 | 12 | | |
| read | 6 | **15.5** | 179 | | |

No call of the slowest 1% was repeated, and a request waited 0.3 ms for credits on average.

| cores | in cowstore | in the tunnel and the kernel | waiting for disks | stolen | idle | most segments/s on a host |
| --- | --- | --- | --- | --- | --- | --- |
| replicas, 40 | 12.5 | 4.8 | 0.5 | 5.4 | 16.7 | 108,000 |
| proxies, 48 | 6.6 | 11.5 | 0 | 3.8 | 26.0 | 50,000 |
| clients, 64 | 13.9 | 6.5 | 0 | 11.1 | 32.2 | 37,000 |

The machines mostly waited, and a lookup's wait is inside a follower: for the leader's confirmation, and then for its own applier. Why the last were last was measured in run 2. In the same 10 s, a lookup
took 9 ms in a follower that lost 0.6 cores to other tenants, 41 ms in one that lost 3.4, and 5 ms in the leader.

## What each run showed

1. **The credit windows were the limit, while the replicas were half idle.** A window held 30 ms of the recent throughput, and a lookup took 20 ms for reasons that reads do not cause. Any stall lowered the throughput,
   and so the window, and so the throughput. A shed request then waited for seconds in its client. Both are in [credit windows](credit-windows.md) and [the retry policy](retry-policy.md).
2. **Each proxy stayed with one follower,** also while that took 400 to 550 ms for a lookup, for 50 s after the overload had ended. That is the brief's slow replica that stalls everyone.
3. With that fixed, an election costs one or two seconds: the reads' p99 was 1,200, 470 and 140 ms in the three seconds after the kill, and 1,100, 160 and 76 ms after the pause.
   **The misses of the 5 s come later.** With one replica away, the p99 stays at 60 to 160 ms, around its limit. Then it rises to 300 to 580 ms for single seconds, near the times at which the new leader's backup ends, the absent
   replica returns, and that replica installs a snapshot. Only those coincidences are known, not the causes.

## Wrong guesses

- That a simulation of packet rates would predict the latencies. It found the failures during an election in the same minutes as run 1, but it has almost no model of CPU time, so no follower lags in it.
- That eight proxies would carry four times the load. A request costs a proxy's host about seven segments, and they reached 168,000 a second.
- That the leader is idle when the load ends. It then scans for GC, purges and compacts for over 30 s. A cluster that has been idle for longer [uses 0.4 cores](liveness.md).

## What stands in the way

| obstacle | measurement |
| --- | --- |
| The applier is one goroutine, and 40% of its time is point reads | 0.7 cores at 11,000 commits/s in run 2, on a leader without steal |
| The busiest replica's host is near its packet limit at the target's rate | 108,000 to 125,000 segments a second, with no block traffic and 8 block servers |
| Each commit first reads its bases on the leader (`findForeignBases`) | 13% to 17% of the leader's CPU time |
| The log is short | a replica that was away for 30 s needed a snapshot in each run |
| A new leader writes and copies a backup at once | 6 to 15 s for the write, under the full load |
| A deadline belongs to a request, not to an operation | publishes of the overload succeeded after up to 85 s, and their backlog delayed the recovery |
