# Cluster map downloads and failure detection

**Problem.** At 153,600 partitions each GC worker downloaded 14 MB under the mutex of heartbeats, and servers counted as down.

- Downloads read an immutable view. The compact table is encoded once per version, at most every 10 s, and followers serve it.
  A worker then asks the leader only for the later changes and the down servers.
- Answering heartbeats from a stale local state was rejected: a server refuses a revision below one that it has seen, and acts on its
  assignments. The answer still waits for the applier, but the arrival is recorded first, without the mutex.
- The first version let any waiting heartbeat make its sender up. A returning server then never had an outage, so repeated outages
  stopped adding up to `repair_delay`; an existing test caught it. An arrival now only keeps up a server that is up.
- A client's miss requests the routes of the node that it loaded last. It downloads the table once its requests have cost as much.
