# Slow proxies

**Problem.** In the first run at full size with blocks, other tenants took 0.8 to 1.4 of the 3 cores of a few proxies' hosts, and different ones each minute. A proxy's host needs 1.6 cores at the
target's rate, 1 of them in the kernel and the tunnel, so those were saturated. One proxy has 1.6% of the clients, and so sets the p99.

| 70 s at the target's rate | stolen cores | mean walk | mean lookup | walks and gets shed a second |
| --- | --- | --- | --- | --- |
| the slowest proxy | 1.35 | 168 ms | 52 ms | 726 |
| the second | 0.94 | 146 ms | 47 ms | 295 |
| the fifth | 0.38 | 50 ms | 27 ms | 18 |
| about the median | 0.08 | 12 ms | 17 ms | 0 |

They passed every probe, so no client left them.

## Options

| option | by reasoning |
| --- | --- |
| A proxy reports its delay, and clients move by it | It has thousands of samples, but a stalled proxy reports nothing, and each episode costs a second of late reads first |
| A client moves by its own mean latency | It has 9 samples a second, and no comparison |
| Hedge each slow read at a second proxy, and move if that wins (chosen) | It covers stalls of any length and a lagging follower behind the proxy, and each hedge is the comparison |

The usual delay of a hedge, a multiple of the client's own percentile, would grow on a slow proxy until it hid the problem. Here only a hedge that loses raises it. Puts and commits are not hedged: their limit is five times as long, and they follow the move.

In virtual time, with 100 clients on 8 proxies of which one adds 300 ms, the p99 of 10,000 lookups was 50 ms in five runs, and no client stayed. With every proxy at 60 ms, hedges added 7% while the delay adapted.

## At full size

The next run had hedges, with other changes and on other hosts. At the target's rate no proxy shed a request. The one that lost 1.8 cores served 108 walks a second in 22 ms, and the fast ones 600 to 800 in 8 to 9 ms.
Reads had a p99 of 140 ms instead of 5.4 s. **What remains is mostly on the clients' own hosts:** of the reads of the median load host, 0.1% to 0.9% took over 100 ms, and of one that lost 4.9 of its 8 cores, 81%.

After an overload and after a power loss, weak proxies kept shedding for 15 to 50 s. By the code, the resumed operations used up the tokens that hedges need. They now leave four hedges' worth, and a client also moves when it is shed.

## Slow block hosts

8% of the block servers' hosts took 15 to 60 ms for a put, against 3. A put waits for three, and a quiet client kept its partition for 16 puts. Through a proxy it now draws another after a put that took 1.5 times its median.
That shifts small puts towards fast stores, which the catalog's weights by free space correct. Large puts are not affected.

A client that reads directly, as all do at 4 MiB, hedged at twice its 95th percentile. With over 5% of slow hosts that percentile is theirs. In the [model of one proxy](block-path-overload.md), with
`direct_transfer_size` at 8 KiB and a tenth of the hosts 100 ms slower, one run each:

| | read p99 |
| --- | --- |
| a walk also names the stores that the proxy avoids | 111 ms |
| a hedge at three times the median at the latest, and not before 30 ms for that reason | 55 ms |
| both (chosen) | 36 to 48 ms |

The median's rule applies only to quiet clients of a proxy. For all clients it raised the hedges of a saturated cluster from 197 to 806 in 12,800 gets.
