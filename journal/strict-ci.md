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

## Tests that count requests

Two tests failed now and then under the race detector. The first guess was hedged reads for both; it was wrong for the second.

| test | cause | fix | afterwards, on a saturated 32-core VM |
| --- | --- | --- | --- |
| `TestShiftedFileTakesOneRequestPerBlock` (33 gets for 32) | It ran on the real clock, where a get that waits 1 ms for a core may be hedged | It runs in virtual time, as do the 16 other tests of its package that counted traffic on the real clock | 0 failures in 800 runs |
| `TestConcurrentGetsShareRequests` (up to 65 for 50) | It already ran in virtual time, and every failing run had 50 downloads and no hedge. Reads of one virtual instant can overlap on a store, which then declines some, and the client asks the next replica | The test counts the declined requests, requires exactly 50 others, and requires that none is a hedge | 0 in 800 |

`TestLifeCycle`'s hangup case waited without limit under `nohup`, because the mount inherited the ignored signal. The test process now
installs a handler for it, so its children get the default action.

`TestHungLockFileDoesNotBlockOtherStores` once failed to remove its directory, because the abandoned `store.Open` was still running. It now waits for that.

`test/history` once reported that a server had exited because its store was in use. From the log and the script: a nested fault had drawn
the stopped server and started it, and the outer fault then started a second process. The outer fault now kills it first. No check changed.

A second reader, a model, read two changes of tests, and ran neither:

- `stop_server_past_repair_delay` was wrong to start a server twice. Its correction was as strict. The present form is stricter, because
  the nested fault always kills another node.
- `TestCopyOfAFileWithALostBlockFails` is as strict with 3 block servers: no assertion changed. With 6, it required exactly 3 copies,
  although a move makes a fourth. The other two callers of `CorruptCopies` already use 3 servers, so they do not share the race.
