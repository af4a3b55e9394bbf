# Admission at a saturated proxy

## Problem

At four times the target's load, the first full-size run with blocks served twice the target's reads and almost none in time. The proxies' hosts had 15 of 192 cores
idle. A `ProxyGet` took 88 ms instead of 12, and a `WalkTree` 163 instead of 22, while the credits still admitted 100,000 lookups a second.
Credits follow the latency inside a replica. Nothing followed the packets that wait in the proxy's own host, which every step of an operation passes four times.

## Options

`test/scale/simulation` shows the same with `-size-percent 5 -blocks -proxies 3 -proxy-packet-rate 12000 -overload-seconds 10`, where a proxy has a real one's load and can carry 1.8 times
that. The target is 300 publishes and 2,000 reads a second within their limits. Each row is one run, and gives the range of the overload's last eight seconds.

| option | timely publishes/s | timely reads/s | verdict |
| --- | --- | --- | --- |
| Only the window of block reads | 7 to 319 | 0 to 1,015 | |
| Limit lookups while block reads wait for that window | 174 to 614 | 107 to 696 | Rejected. That window has a floor, so the link is congested before anything waits |
| **Limit lookups while a ping to the replicas takes 10 ms longer than at best** | 330 to 671 | 540 to 2,149 | Chosen |
| Limit lookups by their own latency | | | Rejected: [that starved the catalog](credit-windows.md) whenever its latency had another cause |

Where a proxy can carry three times its load (`-size-percent 10`), the chosen rule served 1,620 to 1,960 publishes and 4,880 to 7,940 reads in time against targets of 600 and 4,000. Before it and
the window of block reads, 1,830 to 3,640 reads were in time there. In `TestSaturatedProxyKeepsAdmittedOperationsFast` it serves 85% to 90% of the link's capacity in time, instead of nothing.

A ping passes no read barrier, so a slow leader or applier does not show in it. Two replicas are pinged and the first answer counts, so a slow follower does not either.
The first limit needs four delayed samples in a row: a stall of the VM must not add a queue to the tail at the normal load. That condition was added after the runs above.

**At full size,** with this rule and the block path's changes together, four times the load gave 6,051 publishes and 37,629 reads a second within the limits, against 364 publishes before. At the target's rate
reads waited 0.01 ms for credits on average in the phase with a cut rack, so the rule did not throttle the normal load.

## What stands in the way

**At 1.8 times the load's capacity, the reads still miss the target.** A refusal costs a quarter of an operation's packets. And a shed lookup waits 3 s, so a client's
limit on operations in flight fills with them: 45,000 of the 93,000 failed reads of one run were never started.

## An idle proxy kept sampling

Seed 31006 of the simulation found a proxy that had sent 60,000 pings to a paused replica. On a link whose delay varies around the target, the limit was never lifted, so the proxy sampled 25 times a second without any read.
The limit now ends after 2 s without reads. `TestIdleProxyStopsSamplingAJitteryLink` failed 2 of 10 runs without that, with 3,000 pings a minute, and 0 of 100 with it.
