# Admission inside a catalog replica

## Problem

A replica admitted 2,048 requests of each method, whatever they cost or waited for. On a busy 32-core VM:

- 3,000 strict writers of one file held all slots while they waited for their turn, so the turn's holder was refused. They made 4 commits in 15 s, and other files 1 of 750.
- A small commit waited behind every large one in the log: a median of 1.9 s beside 128 commits of 1,000 files.

Proxies and block servers needed a queue too, so the policy is one package, `base/flow`.

## The queue

| choice | reason |
| --- | --- |
| Self-clocked fair queueing by user | A request pays before it runs, so an idle user needs no state. Start-time fair queueing would forget the debt of a user with one huge request at a time |
| Newest first only for a user whose own oldest request is late | A light user stays in order beside a flood |
| Each lower priority keeps a tenth | Clients choose their priority, so strict priority would let one starve all others |
| The first request that does not fit blocks the rest | Otherwise small requests starve a large one. So requests of very different cost need separate queues |
| A capacity of 0 stops the delays | An election must not look like overload |

In virtual time, at four times the capacity, it keeps the full throughput, and nine in ten admitted requests wait under 1 ms. Uncontended, it took 212 ns and one allocation on the busy VM.

## Four queues

One queue for all commits was rejected by reasoning: a commit of 10,000 operations would have to drain it, and then run alone. Large commits have their own, which keeps
at most 2,000 operations, or one commit, ahead of a small one. Merges have their own because they hold their cost while block servers answer, for up to 10 s.
A commit's cost is counted in its encoding, so a waiting one is not decoded.

The capacities are fixed. An adaptive limit already sits before them, in the proxies' windows, and two controllers in series would chase each other. 1,024 commits are
50 ms of an applier that takes 50 µs for each, and allow 40,000 a second at a latency of 25 ms. They were not varied.

| single runs at a load average of about 100 | before | direct | through two proxies |
| --- | --- | --- | --- |
| 3,000 strict writers for 15 s: their commits; other files' of 750; refusals | 4; 1; many | 608; 734; 0 | 562; 742; 0 |
| median of a small commit beside 8 large ones; beside 128 | not recorded; 1.9 s | 20 ms; 29 ms | 22 ms; 35 ms |

## A turn for each writer, once

Fifteen seconds hid a second defect. Over two minutes the rate held at 39 a second, but writers failed with "no catalog leader answered": 3,000 writers wait for
over a minute, and a request's timeout is 30 s. Each also queued twice. Its first, stale commit took a turn only to be refused, which held the file for one round of the log.

- A commit whose expected version is gone now passes the queue. By itself that would have made the timeouts worse, because the two short waits become one long one.
- So a wait for a turn is a poll. The leader answers "locked" after a third of the timeout if the writer has advanced, and keeps its position for 2 s. A queue that stands still ends in the timeout as before.

Side by side on the same machine, at a load average of 100, the old build made 23 commits/s over 44 s, and the new one 33. In the old one's working seconds it was about 30, but it
stood still for 5 s once the first timeouts came. Alone, in a worse minute, the new one made 22. **So 30 a second has no margin:** a turn is a read barrier, a tree's nodes, a put and a commit, one after the other.
The barrier could go if the previous holder's commit was proposed after the waiter arrived, which was not built. A commit without a precondition still waits within one request.
