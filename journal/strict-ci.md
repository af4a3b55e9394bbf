# A CI that cannot pass without testing

The fsync-order tests had always been skipped for lack of `strace`. A helper that fails in CI and skips elsewhere would miss the next
plain `t.Skip`, so the runner collects every skip from the output of `go test` and pytest instead.

The first run under the race detector crashed in the Go runtime (1.26), in `timer.maybeRunChan`. All timers of a synctest bubble
share one race context, and a timer that has already expired when a `select` looks at it runs on that goroutine's thread, so two
can use the context at once. `sched.System.Wait` made such timers for a timeout of 0. It now returns without one.

Removing the consensus layer's own asynchronous logger hung the test of a leader with a blocked log, which had relied on it. The test
now uses the logger of a node.

Once the in-memory cluster had real stores, six packages each took over 200 s under the detector on a loaded machine, because Pebble turns on its
invariant checks in race builds. The run now leaves out the tests that exist for their volume. It reported no data race in what it reached.

## Four intermittent failures

| test | failures | cause | fix |
| --- | --- | --- | --- |
| `TestOperatorRebuildsTheCatalogFromOneReplica` | 4 of 8; then 0 of 10 | A new cluster was healthy before its stores had created their partitions. `trust-disk` ended the first generation, so 24 empty partitions counted as lost. The first guess, health during the growth period, was wrong | An empty cluster is healthy only once each partition has a replica. The alert stays, because a store cannot tell a partition that it never created from one that moved |
| `TestGoingBackUnderLoad` | once | From the logs: a block server fetched incomplete identities from a new replica, and a v0.1.0 replica never updated them, so it refused its peers permanently | It drops the identities while a v0.1.0 replica answers |
| `TestEmptyingAFollowerSettlesADisputeOfAllReplicas` | once | From the logs: a running comparison had one follower's hash from before the damage, so a majority existed | The test waits until the leader has resigned |
| `TestInitCreatesAClusterThatCanGrow` | once | A port was in use, probably by a restarted node of another test | The test uses 127.0.0.2 |
