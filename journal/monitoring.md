# Metrics and the deployment test

**Request cost.** The services keep plain counters that a scrape reads, so they do not import Prometheus and run unchanged in the
simulation. Only the timing of handlers is on the request path. `BenchmarkDispatch`, on one core of an 8-core VM shared with other
work, gave 174 to 242 ns without it and 471 to 476 ns with it, and no further allocation. One-way Raft messages are not timed.

**Series.** A histogram has 11 buckets and no label but the method, and errors are a separate counter that is created on first use.
With the error class as a histogram label, each of 1,200 servers would have several times as many series.

**Rules.** The cluster's metrics come from the leader, so their `instance` changes at each election, which would restart every `for`
period. All rules on them aggregate it away. Catalog lag as "leader's commit index minus a replica's applied index" was rejected: at
6,000 commits/s, scrapes 15 s apart differ by 90,000 entries on a healthy cluster. The rule compares with the commit index of two
minutes earlier.

**The default port** is the node's plus 2000, on loopback, so that several nodes can share a machine. If it is in use, the node logs
a warning and runs. A configured address that is in use stops it.

**The deployment test** extracts the guide's shell blocks and runs them unchanged. Its machines are network and mount namespaces with
real users and the real release archive. `ssh`, `sudo` and `systemctl` are substitutes: the last has `systemd-analyze` verify the
installed unit and then runs its `ExecStart` as its `User`. So the units' restart policy and sandboxing are parsed but not exercised.

**A wrong test.** `TestReadinessFollowsTheQuorum` failed once under load. It required that a block server's first 503 after the loss
of the quorum name the leader, but the server was still syncing a new partition and correctly said that first. It now waits for the
status and the reason together.
