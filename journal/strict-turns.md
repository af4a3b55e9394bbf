# The round trips of a turn

**Problem.** Strict writers of one file commit one after the other, so their rate is the inverse of a turn. The target is 30 a second with 3,000 writers. On one machine they made 22 to 66, and a network adds
its round trip to every step. `bench hot-file --strict --breakdown` showed what the steps were: **48 sequential reads of tree nodes** in each turn, besides a read barrier, a put and a commit.

A writer's base is as old as the queue is long, so every leaf has changed since. The test for a conflict compared the whole trees, and only then asked which differences mattered. Earlier
benchmarks had hidden this: their writers shared a few clients, and so their caches of nodes.

## Measurements

75 writers with a client each, on a file of 47 leaves, through two proxies. Three replicas and six block servers ran on 8 cores of a shared 32-core VM, in a network namespace whose packets
a tunnel delayed by about 1 ms each way. Single runs of 5 or 6 s.

| step, cumulative | commits/s | what a turn still waits for |
| --- | --- | --- |
| before | 7.8 | barrier, grant, 48 reads, put, commit |
| compare only the subtrees that the edit writes | 37.9 | barrier, grant, 1.7 reads, put, commit |
| no read barrier after a logged commit | 43.2 | grant, 1.7 reads, put, commit |
| the nodes come with the grant | **70.8** | grant, put, commit |

## Decisions

**The barrier is skipped only if the previous holder's commit was proposed after the waiter arrived, and has a result.** That proves what the barrier would. One barrier at the arrival would also be linearizable, and simpler.
But a deposed leader would then go on granting turns whose commits go elsewhere, each until its timeout of 2 s, where a failing barrier sends the whole queue to the new leader at once.

**The leader passes nodes on.** A holder sends the nodes on the paths that it wrote, and a waiter names the leaves that it needs. Each recipient checks a node against its pointer, and the leader returns only nodes that the
current root leads to, so a copy can neither forge nor reveal anything. A node that the leader lacks has usually not changed since the waiter's base. The alternatives were not built:

| option | why not |
| --- | --- |
| one tree walk through the proxy | still a sequential read for each level, because the nodes are new, and were written through another proxy |
| prefetch shortly before the turn | the root changes with the very last commit |
| send a transaction with one `Rebase` edit to the combiner | thousands a second, but that is `Merge`: writers would share versions, and programs that call `WaitForTurn` would gain nothing |
| grant the next turn when a commit is proposed | the next commit would have to name a version that does not exist yet. See the preview below |

## The wait counted as overload

3,000 writers on 500 clients made 40 commits a second at a load average of 70 to 100, and none failed. But some were overtaken by 7 s, and the breakdown put that time in no call.
A commit held a permit of its client's concurrency limit while it waited for its turn, and its latency then lowered that limit. So a client's reads of other files waited too: for 4.2 s in
`TestWritersThatWaitForTurnsDelayNoOtherOperationOfTheirClient`. The commit now returns the permit when it joins the queue. A holder whose first steps were slow is no longer demoted as late, because all others wait for it.

## At full size: 24 a second, and a preview

Beside the main job, 3,000 writers on 40 hosts made about 24 commits a second (12 to 32 in single seconds). A put took about 21 ms there and a commit 26, of which 16 were on the leader.

The two can overlap without any change to what is committed. When the holder's commit arrives, the leader answers the next waiter's poll with that root, and keeps its position. The waiter rebases and uploads on it while it polls again.
If its grant has the same root it commits at once, and otherwise it discards the work. The preview promises nothing, so a refused commit or a new leader only costs that upload.

With a round trip of about 4 ms, which reproduced the full-size rate, two alternating pairs of runs gave 25.3 and 26.3 commits a second without the preview, and **30.7 and 35.3** with it.

**What stands in the way of more:** two chains of about equal length remain. One is the preview's way to the client, the put, and the commit's way back. The other is the grant's way, the commit's, and the log entry.
Shortening either alone gains nothing. Beyond both lies the combiner, which could give each patch a version of its own.

## Under faults

64 writers in eight processes appended their operation's ID to one of 200 lists in a file, through two proxies, for about a minute. A process was killed every 2 s, the leader six times and a proxy three times.
One run used only `Rebase`, and one mixed it with `Merge`, plain edits and transactions on two files. All 6,386 acknowledged IDs were at their expected index, also in a read right after the commit.
No refused ID was present, none twice, and none in only one of two files. Every failure was a conflict, and the slowest commit took 7.1 s, on four cores of a shared 32-core VM.
