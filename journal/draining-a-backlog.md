# Draining a backlog without its latency

## Problem

After four times the load, [the catalog](catalog-alone.md) needed 22 s to meet its limits again, where 10 are allowed. Its samples show why. For 20 s after the
offered load had fallen, the leader still applied 10,000 to 15,000 commits a second, in 56 to 80 ms each, and lookups took 35 to 60 ms in the followers.
The shed operations were last in every queue. But once the new ones had been admitted, they filled the rest of each window, and a window is sized for the
latency of an overload. A priority orders a queue. It does nothing about the work that is already inside the replica.

## Options

| option | verdict |
| --- | --- |
| Drop the backlog | Rejected: an election or a short outage would fail operations that need only seconds |
| Give late requests a fixed eighth of each window | Rejected by arithmetic: 256 commits in flight at 6 ms are 40,000 a second, which still saturates the applier |
| Smaller windows for all | Rejected: [they starved the catalog](credit-windows.md) when its latency had other causes |
| **A second window for late requests, which follows the latency that the proxy sees** | Chosen. It is the rule of a scavenger transport such as LEDBAT |

The reads' latency also limits late commits, since the leader answers those quickly while the followers' appliers fall behind.
The thresholds are absolute. Where replicas are further apart, late requests keep one credit at each proxy, and every eighth try is not late.

## Measurement

`TestBacklogDrainsWithoutDelayingReads`, in virtual time: an applier of 2,500 commits a second gets 10,000 late ones in 2 s, beside 1,000 reads a second of 10 ms each.

| | priority alone | with the window |
| --- | --- | --- |
| reads: p50; p99 | 206 ms; 409 ms | 26 to 27 ms; 63 ms |
| late commits done when the last read of 3 s has ended | 7,983 | 6,560 to 7,020 |

At full size it did not suffice. The reads' p99 was under a second again 12 s after the overload, and the publishes' after 22 s. Meanwhile the catalog's latency stayed at the thresholds, as intended, and
the median read took 38 ms. But a few saturated proxies kept shedding 40 to 180 new lookups a second, which then waited behind the whole backlog. The least window was 2 in that run, and is now 1.

**Nearly a mistake:** a commit that waits minutes for a file's turn would have kept its credit of that window, and 16 such commits would have stopped a proxy's whole
backlog. These credits therefore expire after 250 ms.
