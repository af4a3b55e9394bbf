# One policy for retries and admission

**Problem.** In [the full-size baseline](full-size-baseline.md), 40,000 reads a second became 340,000 lookups, because only refusals were charged to
the retry budget. The slowest 1% of the publishes spent 10.6 of their 13.8 s in the client's own queues, and one waited for 9 min 40 s. Several
rules began at 64 or 512 clients, or at a timeout under 4 s, so the simulation and the default options never reached them. With the default
timeout, 500 quiet clients got 3% and 0% of the peak's goodput at 2 and 5 times its load.

## The eighteen mechanisms of v0.3.0

The first ten were in `blockio`.

| | mechanism | fate |
| --- | --- | --- |
| 1 | `backlog`: from 64 clients, one retry at a time after an outage, up to 16 s apart | deleted; the budget paces retries |
| 2 | `startup`: a new client with slow handshakes defers its operations | deleted |
| 3 | `congestion`: slow handshakes change the choice of replicas, hedge delays and pings | deleted; quiet clients use proxies, and pings are charged |
| 4 | from 32 connections, a get prefers a connected replica | deleted |
| 5 | the delay that a request accepts at a disk, computed from its timeout and age | three priorities, the same with every timeout |
| 6 | a get's rounds, with free failovers and their own backoff | `retry.Call` |
| 7 | a put's rounds, with two backoffs | `retry.Call` |
| 8 | hedges, free after 8 times the delay | kept; always charged |
| 9 | rewrites after a slow member, free after 8 times the delay | kept; always charged |
| 10 | penalties and pings of servers | kept, and shared by a proxy's clients |
| 11 | the budget, for refusals only | charged for everything |
| 12 | further timeouts during an outage | kept: it is a documented deadline, and retries nothing itself |
| 13 | the adaptive concurrency limit, with a mode for short timeouts | one mode |
| 14 | deferral while the process lacks CPU time, for short timeouts | replaced, see below |
| 15 | the catalog client's backoffs, scaled by the number of clients | the proxy searches for the leader; the rest is `retry.Call` |
| 16 | from 512 clients, reads go to followers, and renewals and reports slow down | the count is deleted |
| 17 | the accept throttle | a limit on handshakes in progress |
| 18 | the circuit breaker of batch jobs | kept; no client's read or write uses it |

So this is one policy, but not one mechanism. [An operation's timeout](operation-timeout.md) and [a window that follows the network](block-path-overload.md) came later, and
replace parts of what follows.

**Deleting 1 to 4** took the slowest operation of 10,000 clients that start at once from 40 s to 7.5 s, and none finished late (10 cores of a
shared 32-core VM, one run).

## Goodput under overload

`studio` from 500 clients in two processes, on 30 block servers and 2 proxies, at 64 KiB. Goodput counts publishes within 500 ms and reads within 100 ms.
The base rate is 230 publishes/s, and everything shares 4 cores of a 32-core VM whose load was 40 to 270. Each row is one run that includes the rows above
it, so differences under 20 points mean nothing.

| change | at 2 times | at 5 times | at half, afterwards |
| --- | --- | --- | --- |
| proxies, the budget, and a fixed window of 64 MiB (base 236) | 0% | 0% | 0% |
| the process sheds by the delay of `Gosched`, with a bounded backlog | 10% | 12% | 80% |
| the proxy's window follows the delay of its timers | 38% | 25% | 97% |
| shed operations wait until new ones are no longer shed; the process sheds when a timer is late | 69% | 42% | 85% |
| the process admits a share that keeps its timers on time | 89% | 79% | 98% |
| the same with the clients on other cores, so that only the proxies shed (base 210) | 89% | 79% | 94% |

The acceptance script measures its own peak first. With the final code, three runs at once on a quiet 32-core VM gave:

| peak, publishes/s | at 2 times | at 5 times | at half, afterwards |
| --- | --- | --- | --- |
| 183 | 109% | 96% | 95% |
| 221 | 80% | 84% | 98% |
| 246 | **64%** | 73% | 99% |
| 283, without proxies | 77% | 83% | 98% |

So it misses its threshold of 70% at times: goodput under overload is 160 to 200 whatever the peak. **A mild overload is the worst,** with 100 to 140 at 240
to 310 offered. Operations then take 130 to 250 ms, and a process has too few in progress to tell its open loop from a closed one. The next step is a proxy that
also counts the latency of its lookups. Proxies do not raise this peak, because they share the four cores.

| wrong guess | what showed it |
| --- | --- |
| A low priority at the server keeps retries from displacing new requests | In the third row throughput was at the peak, and 70% of it was late. A delay holds back a client's new operations too, so the queue often had room, and the retries took it. Each success refunded the next |
| `Gosched` measures a lack of CPU time | It sees only the Go runtime's queue. A process that uses half a core has idle processors while the kernel delays its threads by 30 ms. A timer sees both |
| Shedding each operation whose timer is late is enough | To shed 80%, 80% of the timers must be late, so the delay grows with the load. A share that is adjusted by each sample holds it constant |
| Late operations can wait for their timeout | The load generator has 8,192 slots, and a real program its memory. Both fill with late operations, by reasoning in 3 s |
| So the backlog can drop operations after 0.5 s | In the simulation at full size, one election then failed 37% of the operations of 2 s. With 3 s it fails none |
| Letting every fourth retry compete equally, against starvation, costs little | That holds only once the budget is empty, and a quiet client's is full. With 2,000 clients on modelled hard disks, 40 reads/s were in time, against 68 in v0.3.0. Every eighth gives 60 and 67 |
| A floor of operations in progress is harmless | The process ran near it, and admitted late operations there: 133 of 240 at twice the load. Excluding them, halving the gain and starting at 320 operations gave 197 |
| A refusal can name a fixed delay | On VMs that stall for 0.1 to 0.5 s, the slowest 1% waited for 4 s in no call. The delay now grows with the time for which the queue has been shedding |
| The priorities of short timeouts suit every timeout | Beside a hung disk, a burst was refused at 150 ms, and the read p99 exceeded 500 ms in 4 of 16 runs, against 0 of 40 before. Requiring 1 s of standing delay gave 0 of 48. Requiring it for puts too raised the publishes' median p99 from 2.4 to 3.6 s |

**What one mode costs.** With 32 clients and a timeout of 3 s on modelled hard disks at five times the peak, 59 and 61 reads/s are in time, against 78 in one run of v0.3.0.
The probable causes, not separated, are the second of standing delay, and that the concurrency limit no longer starts at 16.

**Rejected by reasoning:** shedding in a process with a few hundred workers. A closed loop saturates its processors by design, would lose a tenth of its
throughput to the target on timers, and would starve the workers that were shed.

**Block servers have no second queue.** Their disk queue already bounds its delay, charges cost and is fair among users, and now gets each request's
priority. A window in front of it would have to be released during the wait for a disk or a connection, or one hung disk would fill it. It would then
cover only microseconds. So a block server that lacks CPU time sheds nothing itself.
