# Replacing a slow leader, but not a busy one

## Problem

The library applies no entry before it is on the leader's own disk, and a slow leader still sends heartbeats. Adding
10 ms to its fsync must move leadership within 2 s. On a saturated machine the same delays are normal, the leader is the
busiest replica, and an election would only move the load.

## Options

We rejected these by reasoning, without building them:

- **An absolute threshold, or "durable index behind commit index".** On a shared disk the leader's fsync is often the
  last of the three, and no fixed latency separates 10 ms of delay from saturation.
- **Followers vote on the leader's mean response time.** A busy leader's run queue inflates it, and would inflate its
  successor's too.

Instead each replica measures itself, and the leader compares. Each statistic is chosen to ignore load: the median write,
the minimum round trip, and only the part of a late tick in which the process used no CPU. Five consecutive periods of
200 ms filter bursts and leave about 0.8 s for the transfer. The factors and margins are first estimates that passed the
runs below; we have not searched for better ones.

## Results

In the simulation, with 3 and 5 replicas, throughput is above 90% again 2 s after the leader gets 10, 50 or 500 ms more
per fsync, 10 or 100 ms more per send, or 30% of its CPU time. With each of these on all three replicas there is no
election in 30 s.

On an 8-core VM shared with other work, one run each unless noted:

| case | result |
| --- | --- |
| 3 replicas and 6 block servers; 1,024 cloning clients for 20 s, then 256 publishing for 15 s; load average 50 | no election |
| leader stopped for 70 ms of every 100 ms, 64 cloning clients | transfer after 1.0 s, which took 9 ms; no failed request |
| leader paused / killed, same load | longest gap between commits 511 ms / 489 ms; no failed request |
| 10 ms, 50 ms or 3 s added to the leader's log writes, one process, mean of two | new leader after 1.14, 1.17 and 1.22 s |

## Load does raise the minimum round trip

We had assumed that it does not. With 1,200 block servers and 11,000 commits/s, a healthy leader measured 18 to 54 ms against
its idle followers' 2 ms, and leadership moved five times in 25 s. The limit of one transfer in 10 s applied to each replica.

The former leader shows whether a transfer helped: a slow link stays slow, but load leaves with the leadership. If its
round trip halves within 3 s, the new leader tolerates four times the earlier value for 2 minutes. Ignoring round trips
altogether would have kept a leader with a failing link. The other measurements are unaffected.
A former leader may need longer to drain its load, so the tolerance always applies for the first 10 s.

In the simulation, with 18 to 54 ms added to whichever replica leads, there is one transfer in 60 s. A further 100 ms on the
link or 50 ms on fsync still moves leadership within 2 s. The large cluster was not run again. The cost is that during
the backoff a link fault below the tolerated value goes unnoticed.

## Limits

A leader that uses a whole core or more counts as busy even if its machine is slower than the others. A link with low
bandwidth shows only if it also raises the minimum round trip. Link delay was tested only in the simulation.

## Packet loss

A leader that lost 10% of its packets kept leading, because its minimum round trip was unchanged. A mean would also rise with load,
so replicas read `TCP_INFO` of their connections to each other instead. A replica is at fault if all its links lose segments.

I guessed that load causes no retransmissions. On an overloaded 8-core VM, healthy leaders retransmitted up to 1.6% of their segments,
and leadership moved 7 times in 40 s. Subtracting the duplicates that the receiver reports left one transfer in each of two runs.
With 10% loss, the median publish from 3 to 15 s after the fault was 9 and 29 ms, against 205 ms in an earlier run.

## A full disk

Pebble repeats a failed flush without a pause, and panics if it cannot write its manifest. A block server's index fails the store
instead, but a catalog replica has nothing else to serve, so its allocations simply block until there is space. A probe file tells the
others within a second. A blocked write cannot be cancelled, like one to a hung backup directory, so a shutdown waits at most 5 s.
