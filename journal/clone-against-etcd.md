# `clone` against etcd

**Goal.** 2.5 times etcd with 64 writers, and 4 times as the aim. v0.3.0 was recorded at 1.7.

`bench/compare.sh` with `clone:65536:64` for 4 s, without TLS, on 8 cores of a 32-core VM that ran nothing else. etcd came from conda-forge. The systems alternated.

| | commits/s | median; p99, ms | median over etcd's |
| --- | --- | --- | --- |
| etcd | 8,590; 8,210; 8,960 | 6.3; 18.6 | |
| v0.3.0 | 16,940; 14,270; 16,570 | 3.5; 9.7 | 1.9 |
| a868b156, with `dev up --proxies 0` | 18,270; 16,600; 19,250 | 3.3; 8.0 | **2.1** |
| a868b156, through the two default proxies | 14,520; 15,010; 16,290 | 4.0; 9.5 | **1.7** |

**The goal is missed.** etcd's client calls its leader directly, so the third row is the like comparison. A proxy adds a hop on the same 8 cores, and only lookups bypass it.

## What stands in the way

64 writers need a mean latency of 3.0 ms for 2.5 times, and of 1.9 ms for 4 times. It is 3.5 ms.

- **CPU time.** On a loaded machine, a commit took 116 µs of the leader and 48 of each follower, and about 100 of its client. The three appliers are only a fifth of that. So 8 cores allow about 26,000 a second, which is 3 times etcd.
  In the replicas, system calls are 27%, Go's scheduler 10%, and the first use of new pages 9%, because a run this short is all growth of the heap.
- **Rounds.** A busy leader [starts a round each millisecond](paced-consensus.md), and appends nothing during its own fsync. A commit waits for a round, for a follower's fsync, and for its whole batch in the applier.
  These waits were not measured apart. Shorter rounds for a small cluster are the next thing to try: the bound exists for the packets of a large one.
