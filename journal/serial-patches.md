# Strict writers without turns, and the tail of merges

**Problem.** At full size, 3,000 writers with `Rebase` made 24 commits a second on one file, where 30 are required. A [turn](strict-turns.md) has a round trip to its client and a log entry, which a later run measured at 39 ms together.
So even with the put overlapped, the limit was about 25 a second. Merged commits had a p99 of 590 ms, where 500 are allowed.

## Strict writers

| option | the serial chain, at full size | verdict |
| --- | --- | --- |
| the next writer commits on the preview, and the leader holds that until the previous result | two ways to a client and a put: 35 ms | no margin. Not built |
| also pass the root on before its put has ended | two ways to a client: 15 to 20 ms, and 100 ms on a starved host | one failed put voids every later writer's work. Not built |
| **the combiner rebases, and gives each edit its own version** | a fold and a log entry for up to 32 edits | chosen |

`Rebase` promises a version for each edit, in order, under the condition of `Merge`. It never promised that the client builds the tree. So a follower builds the 32 trees, each on the previous one, and uploads them in one put, and
one log entry executes them as 32 commits of their users.

**This does not make a turn shorter.** A transaction with several operations or with attributes, an edit whose conflict only the content can decide, and a program that calls `WaitForTurn` to read and then write, still take
turns, at about 25 a second with those round trips. The combiner is only a fast path: after any conflict that it reports, the client takes a turn and compares the content, as before.

- A queued patch is refused as locked after a third of its client's timeout, and its next attempt keeps the position. So the timeout still bounds only a wait without progress. The refusal is logged, because after a lost response
  an unlogged one would have become an unknown outcome.
- Batches of merges and of serial patches alternate, so a merge does not wait behind 3,000 writers.

`bench hot-file --strict`, 64 KiB blocks, three replicas and two proxies on 12 cores of a shared 32-core VM at a load average of 75 to 100. Single runs:

| | commits/s | p50; p99 | `Merge` calls of the slowest 1% |
| --- | --- | --- | --- |
| [turns](strict-turns.md), 3,000 writers | 40 | | |
| serial patches, 1,500 writers | 1,730 | 0.18; 5.5 s | 1.9, of which 0.9 were shed |
| and no credit at the proxy, 3,000 writers | 2,180 | 1.2; 4.5 s | 1.0 |

**Found by the second row's low median:** the patches waited in the proxy's window for late requests, newest first, and not in the combiner. They also kept other clients' late commits out of it. A request for a turn had never taken a credit.

At full size, beside the main job, 3,000 writers made **804 commits a second** with a p99 of 3.7 s. None failed, and none was overtaken by more than a second.

## Merges

In the third full-size run a merge spent 99 ms on the leader, which is one and a half batches of about 60 ms: a read barrier, a fold on a follower of 35 to 40 ms, and a log entry of 11. In the slowest 1%, the call took 380 ms.
A slow fold delays every patch that arrives meanwhile, and a follower had 300 ms before the leader did the work itself.

- **No read barrier** if the leader has each patch's lease and base. Every other decision of a batch is logged.
- **A second follower** repeats a fold that has taken twice the file's mean. Each has its own transaction, so the loser's nodes are garbage.
- Folding the next batch during the log entry would save 11 of 60 ms, and nothing in the tail. Not built.

With both, the next full-size run had a p99 of **350 ms** at 2,800 merges a second. It ran on other hosts, and the main job's p99 had fallen from 430 to 260 ms too, so their own gain is not isolated.
