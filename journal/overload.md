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
