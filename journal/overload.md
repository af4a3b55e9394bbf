# Twice the load

**Problem.** `studio` with TLS peaked at about 600 publishes/s on 8 cores of a 32-core VM. Offered 1,400/s for 8 s, every
transaction began at once and then waited with its buffers and a stale base.

## First design: a gate for commits

`Begin` waited while the client had 16 commits in progress and its last one took over 250 ms. One run each:

| | publishes/s until the backlog was gone | reads/s | read p99 | errors | MiB: load generator, block server |
| --- | --- | --- | --- | --- | --- |
| no gate | 265 | 667 | 17.8 s | 47,980 | 2,877, 246 |
| gate | 282 | 1,534 | 4.3 s | 15,286 | 1,366, 292 |

That is 47% of the peak. Reads queued without bound, a refusal came only after the 30 s timeout, and the run ended in a
tail of 20 s, probably of appends to the most popular file ([combiner.md](combiner.md#appends)).

## Second design: one adaptive limit for reads and commits

`internal/admission` puts both in one FIFO queue, so that neither displaces the other. It cannot tell a closed loop from an
open one, except that only the open loop's queue keeps growing. It therefore refuses only behind 256 waiting calls.

Single runs of 6 to 9 s with 16 clients on an 8-core VM shared with other work, whose capacity varied between runs by 20% and
more. That explains ratios above 100%. The closed loop has 256 workers, 128 for `publish` and 32 at 4 MiB. No answer was wrong.

| workload | closed loop: publishes, reads/s | offered | overloaded: publishes, reads/s | publish p99 | refusal p99 | MiB: load generator, block server |
| --- | --- | --- | --- | --- | --- | --- |
| `studio`, 256 MiB files | 518, 3,392 | 1,300 | 582, 3,133 | 3.1 s | 330 ms | 329, 119 |
| `mix` | 786, 5,362 | 1,900 | 929, 4,571 | 2.1 s | 267 ms | 338, 143 |
| `publish` † | 1,033 | 2,800 | 1,173 | 4.4 s | 72 ms | 869, 246 |
| `studio`, 4 MiB blocks, limit at least 16 † | 22.8, 171 | 40 | 15.2, 114 | 18 s | none | 1,947, 293 |
| the same, limit at least 4 † | | 40 | 20.3, 152 | 13 s | none | 1,230, 295 |

† With a queue delay of 1 s. In `mix` that let the load generator reach its own limit first, so it is now 500 ms.

A refusal does not wait. Its latency runs from the scheduled time, and in `studio` includes opening the file.

| wrong guess | correction |
| --- | --- |
| The limit can rise by 1 for each fast operation | By reasoning: with saturated disks, 20 fast reads outweigh 3 slow commits. It rises by 1 in 16 |
| A transaction commits within its 250 ms reservation | At 4 MiB it waits longer for the write budget. Offered 50/s, a publish wrote 81 MB instead of 49. A blocked write now counts |
| 16 operations per client are always harmless | See the last two rows. Operations that take 4 times their target now lower the limit to 4; that combination was not timed |
| The memory was the library's | At 4 MiB it fell from 9,629 to 2,297 MiB once the load generator's queued reads held no buffer |

**Still weak.** Reads are refused somewhat more than in proportion. With 4 MiB blocks, 256 waiting calls are about 20 s of
work, so refusals begin late. Lookups are not limited. Against thousands of clients with one call each, only the servers'
own refusals help.

## Third design: priorities by the delay that a request accepts

On six modelled hard disks, throughput held at 2 and 10 times the peak, but three reads in four took over 500 ms: a retry
competed equally with a new request, and refused reads held their client's permits and load budget.

Under overload a disk's queue stays at the highest delay that arriving requests accept, so that delay is a priority. With a timeout
under 4 s, a new read accepts 150 ms, a refused one 40 ms, and the rest of an admitted one 400 ms. The threshold applies only
behind the same user, or a refused artist would starve beside a farm. Rejected by reasoning: a probe before each operation, which
doubles the requests, and demoting callers with long timeouts, which starves a closed loop.

Publishes and reads per second within 3 s and 500 ms, with a timeout of 3 s, one run each. The first column offered 18 and 90 and
counts 3 s of draining too. The others also have the scheduler's later batching, with which the virtual peak is 10 and 67.

| offered; clients | before, virtual time | after, virtual time, 64 MiB files | real processes, 256 MiB files, six clusters on a 32-core VM |
| --- | --- | --- | --- |
| 10; 32 | | | 8.6, 57 |
| 20; 32 | 9.5, 23 | 11.4, 71 | 11.4, 58 |
| 100; 32 | 9.8, 20 | 14.4, 71 | 14.3, 54 |
| 20; 2,000 | 11.0, 27 | 12.0, 68 | 10.3, **42** |
| 100; 2,000 | 14.2, 15 | 17.0, 65 | **6.2, 12** |

Publishes exceed the peak because puts under 512 KiB are rarely refused. Allocated bytes per publish were at most 1.28 times those of
the first row, and 1.16 with 32 clients. With 2,000 real clients, 5 to 22% of gets took a server over 100 ms, for an unknown reason. Afterwards
two other causes were removed: handshakes counted as a read's age, and the benchmark's check made an open wait for refused commits.
A loaded 8-core VM then gave 10.1 and 36 with 1,000 clients, which is still a miss.

**Another user** at 1.2 publishes/s beside a farm at 100, p99 of publishes and reads in virtual time: 329 and 98 ms alone; 1,882 and
352 with equal shares in each class; 1,078 and 290 when a light user goes first; 751 and 232 when its group also excludes the farm's writes.

**On flash the CPU saturates first,** in the process of the clients, where no server can see it. At four times the peak, 0.5 of 50
publishes/s remained. Operations with a short timeout now time a `Gosched`, and wait while the run queue is long. On the 32-core VM:

| blocks | closed loop, 5 s | offered; clients | within the limits |
| --- | --- | --- | --- |
| 4 MiB | 162, 1,091 | 200; 32 | 156, 1,317 |
| | | 1,000; 32 | **108**, 1,255 |
| | | 200; 2,000 | **104, 867** |
| 64 KiB | 1,871, 12,409 | 4,500; 32 | 1,956, **9,688**; v0.1.0: 280, 25 |
| | | 4,500; 2,000 | **1,248, 7**; v0.1.0: 1, 1 |

These runs last 7 to 9 s, of which up to 3 are lost until shedding begins. The 64 KiB rows are medians of three. At first only 6 reads/s
were prompt there, because the generator set a timer for each overdue arrival and fell behind. The last row was not repeated after that fix.
The roofline is the peak less the CPU time of refusals, which 2,000 clients
in one process share with 18,000 handshakes.

**Other cases,** on real processes. With every node killed at 8 publishes/s on hard disks, nothing failed, and no read exceeded 500 ms
from 27 s after the restart. Without a quorum, the survivor got 2,577 requests/s for 3 s and then 625, against 1,668 for the healthy three.
2,000 new clients that read ten 4 KiB files within 2 s had a p99 of 325 to 415 ms on flash. On hard disks with no cache it was 5.7 s: 2,000 seeks
take six disks 3.3 s.
