# Recovery times at full size

**Problem.** In [the third full-size run](full-size-with-proxies.md), publishes needed 8 s after a killed leader, 17 s after an overload and 45 s after a power loss, where 5, 10 and 60 are allowed. The suspects were
windows that restart small, the pacing of late requests, cold caches and the clients' admission.

## Most of it was the benchmark

| seconds until the p99 of the operations that start then is near its usual level | killed leader | paused leader | overload | power loss |
| --- | --- | --- | --- | --- |
| reads | 4 | 3 | 3 | 25, and again from 29 to 36 |
| publishes | 8 | 5 | 17 | 45 |

Reads pass the same lookups, windows and admission as publishes, so none of the suspects fits. And the slow publishes of every second *ended* together: after the overload their p99 fell by one second each second.
Of the slowest 1%'s 17.5 s, 17.4 were in no call.

After its acknowledgement, a publish under a new name waited for the commits in flight on its source, because the benchmark needs them for the expected content. One late commit on a popular file so made
every new clone of it late. Reads already deferred that wait, and publishes now do. **This changes the measurement, and not the product.** The late commits themselves still take as long, and count in the second of their start.
The simulation's workload has no such wait, which is why it had recovered in a second.

The window for late commits was at its floor of 1 in those seconds. It was left alone: it is what kept the reads near their limit.

## A killed leader

The followers waited for 460 ms of silence, although the dead process's host had refused their connections after a few. The election then took two terms, and 1 s in all. The proxies serve 1.6 times the target's reads, so each second without a
leader takes another 1.7 to drain.

A follower now needs only 140 ms of silence once a send to the leader has failed. A majority must still agree in the pre-vote, so one follower's firewall causes no election. In the simulation with blocks at a twentieth of the size, the reads' p99
in the second of the kill is 240 ms. At full size without blocks it had been 630 ms. A paused leader accepts connections, and gains nothing.

**That first broke another rule.** A successor ignores its own delays for 5 s if its predecessor had been silent for 230 ms, which was now never reached. The tests passed, because their simulated hosts rarely refused a connection.
Giving up on a leader now starts those 5 s. The fourth full-size run had the defect, and no transfer.

The cause of the second term is unknown: the logs do not record campaigns.

## The client that stayed stuck

After a simulated power loss, one client of 10,000 served nothing for over 5 s. It was always the one that had created the files, and so had a connection to almost every block server. Each connection failed once, with a reset from the
rebooted host. That cost a retry token and a lookup of the route, and the failover went to another such connection. An empty budget allows about one probe a second.

| option | verdict |
| --- | --- |
| Refund the token after a reset | The server would still be penalized, pinged and its route refreshed |
| Close all idle connections after one reset | One restarted server would cost every busy client 1,200 handshakes |
| **Repeat a get once, if its connection had worked and was reset** | Chosen, as HTTP clients do. It is bounded by the number of connections |

**Wrong guess:** a request that had been delivered before the loss, on a connection that then sends nothing and so gets no reset. A dump of the goroutines showed the budget instead, and a log of that client's calls the resets.

## The tail of reads

1.61% of the ten minutes' reads took over 100 ms. Three of the 40 load hosts had 1.13 of that, and the median host 0.1% of its own. Each of the three lost 2.5 cores on average to other tenants, and over 4 in its bad seconds, while it used 2.
Its *fastest* tenth then took over 100 ms, although a timer in its processes was only 4 ms late. So the queue is in the host's tunnel, which carries about 100 MB/s. No change of the protocol removes a read's 64 KiB.

## Responses that waited for nothing

A commit took 8.5 ms in the leader and 34 in the proxy. Its request waited up to 16 ms [to share a packet](packet-budget.md), and its response another 16. But the requests of one packet finish together, and the next packet's are
at least 16 ms later. A lookup's responses were paced too: the first left alone, and the others of the same read barrier an interval later.

A response now waits only until the last request of its socket read has finished, for at most the flush interval. That removed the server's pacer and the delay in the frame.

| simulation of the catalog, 64 proxies, one run each | publish p50 | read p50 | packets/s of the busiest replica |
| --- | --- | --- | --- |
| before | 39 ms | 8.2 ms | 17,700 to 18,700 |
| after | 28 ms | 8.3 ms | 16,600 to 17,300 |

The model joins the responses of one instant anyway, so it cannot show a gain for lookups. The request's 16 ms stay: 8 would save a commit 5 ms and add 2,300 packets a second at the leader, whose round trip every read waits for.

## The next full-size run

It had these changes, 64 load hosts of 5 cores, and phases of 30 to 100 s, so its differences are not the code's alone.

| | before | after |
| --- | --- | --- |
| the target's read p99; publish p99 | 140; 350 ms | 98; 270 ms |
| a commit's time in the proxy, beyond that in the leader; a lookup's, beyond that in the follower | 25; 7 ms | 16; 5.5 ms |
| the same in the leader; in the follower | 8; 8 ms | 15; 9 ms |
| a new leader after the kill | 1 s | under 0.5 s, of which the script's own delay is unknown |
| seconds until publishes were under 500 ms: kill; pause; overload | 8; 5; 17 | 3; 4; 6 |

**The typical lookup did not get faster,** and a commit only by 5 ms, because the leader's round trip was longer. A follower's confirmation took 3.9 ms in the first seconds, and 6 to 10 ms while the leader sent sweep plans; the correlation was 0.7.
By its profile, the leader also sent many heartbeats twice. A queue of 256 KiB, whose cause is unknown, turns on [the second connection](../internal/catalog/consensus/bypass.go) for 2 s, and a busy leader has a heartbeat in each of its 400 rounds a second.
That took a third of its CPU time for sending Raft's messages. It now duplicates one heartbeat in 40 ms, which has not been measured at full size.

The tail was again one load host's. It lost 2 to 3.7 of its 5 cores, and had 0.5 to 0.8 of the 1.0% to 1.3% of reads that took over 100 ms. The median host had 0.02% to 0.1%.

**What stops it at 9,000 publishes a second is the proxies' hosts.** From there on each used 2.05 of its 3 cores, 1.25 of them in the kernel and the serial tunnel, at 150,000 to 250,000 segments a second. A read's 64 KiB enter and leave
its proxy. The appliers used 0.55 to 0.72 of a core.

| context switches for each operation of `studio`, at 37 publishes a second from 63 clients; one run each on a busy 32-core VM | client | proxy |
| --- | --- | --- |
| `GOMAXPROCS=5` | 8.5 | 9.1 |
| `GOMAXPROCS=2` | 6.9 | 8.0 |
| `GOMAXPROCS=1` | 3.5 | 4.1 |

So over half of the wake-ups are the Go scheduler's, and an operation's 2.3 calls cause little more than one each. The goroutine that watches a quiet client's tries for silence adds at most one by arithmetic, and was left.
