# Twice the load

**Problem.** `studio` with TLS peaks at about 600 publishes/s on 8 cores of a 32-core VM. Offered 1,400/s for 8 s, every
transaction began at once and then waited with its buffers and a stale base.

`Begin` now waits while the client has 16 commits in progress and its last one took over 250 ms. One run each:

| | publishes/s until the backlog was gone | reads/s | read p99 | errors | MiB: load generator, block server |
| --- | --- | --- | --- | --- | --- |
| before | 265 | 667 | 17.8 s | 47,980 | 2,877, 246 |
| after | 282 | 1,534 | 4.3 s | 15,286 | 1,366, 292 |

The one error that we inspected was an operation that the generator dropped at its own limit. No answer was wrong. A
closed loop still gives 616 publishes/s.

The average hides three phases: 64 to 224 publishes/s for 4 s, 620/s on average for 14 s, and then a tail of 20 s. A
likely cause of the tail, not confirmed, is hundreds of appends to the most popular file, of which one wins each round.

**The target is missed.** A refusal comes only after the client's timeout, 30 s by default. The limit is also per
client, so it does nothing against thousands of clients with one commit each. That needs admission at the catalog.
