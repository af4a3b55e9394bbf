# Cluster map downloads and failure detection

**Problem.** At 153,600 partitions each GC worker downloaded 14 MB under the mutex of heartbeats, and servers counted as down.

- Downloads read an immutable view. The compact table is encoded once per version, at most every 10 s, and followers serve it.
  A worker then asks the leader only for the later changes and the down servers.
- Answering heartbeats from a stale local state was rejected: a server refuses a revision below one that it has seen, and acts on its
  assignments. The answer still waits for the applier, but the arrival is recorded first, without the mutex.
- The first version let any waiting heartbeat make its sender up. A returning server then never had an outage, so repeated outages
  stopped adding up to `repair_delay`; an existing test caught it. An arrival now only keeps up a server that is up.
- A client's miss requests the routes of the node that it loaded last. It downloads the table once its requests have cost as much.

## Pacing the table

The first figure, a commit p99 of 401 ms, came from a flawed benchmark. It began before three quarters of the partitions existed, and its
commits shared a process with 1,200 downloads of 1.3 MB. It now waits for the whole map and commits from another process.

That accident showed a real fault: a table could be 10 s old however much had changed, so each worker paged the rest from the leader
(3.7 MB each). The table is now encoded again after one page of changes. A replica also refuses tables above 128 MiB/s. Waiting instead
would run into the followers' timeout of 1 s, and end at the leader.

Three alternating runs on a 32-core VM, at 6,000 commits/s, each cut off after 110 s:

| | before (d898755) | both changes (b12e865) |
| --- | --- | --- |
| all start: commit p99, ms | 153; 164; 132 | 71; 78; 47 |
| servers down | 282; 298; 41 | 0; 0; 0 |
| until the last has its map, s | 4.8; 3.0; 2.9 | 11.3; 11.5; 11.6 |
| with the leader killed: p99, ms | two runs did not get through it; 29,934 with 1,123 errors | 319; 368; 102 |
| servers down | 483 | 2; 0; 0 |

The target of 50 ms is missed. With an election the figure includes the draining of its backlog. The last phase (all servers off, then
on) ended with an error in two runs of the candidate. Its text was not kept; the only call there that can fail is `ListServers`, with a
timeout of 30 s. Together with the 30 s p99 above, that suggests that the leader stalls when hundreds of servers change state. It is not profiled.
