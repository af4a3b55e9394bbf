# recorded-65: When 1,200 servers returned, two of three runs failed

Status: fixed

Collected from the journal by a model: When 1,200 servers returned, 2 of 3 runs failed, probably by a leader stall (the error was not kept); a leader kill marked two running servers down. O7, E32; cluster-map-downloads.md:32. [limit added after a failure]

**Rerun**, by the block store's developer, a model: `BenchmarkClusterMap` at `-scale 1`, three times on one 32-core machine. Every run got through the return of the 1,200 servers, in 5.7 to 7.0 s, so
that failure did not recur and its cause stays unknown. **The kill of the leader still marked running servers down:** 31, 0 and 0 of them, and 6 of 480 in a run on 8 busy cores. No commit failed in that phase.
The benchmark also counted 18, 18 and 15 late servers with replaced members, which was not examined. No fix was attempted.

**No script.** It has shown only with 480 or more servers on saturated cores, and not in every run. [store-21](bug-store-21-new-leader-reports-servers-down.md) is a different case: it concerned the status, and this benchmark counts the servers that the leader has declared down.

**Fixed** by [the direct probe](../liveness.md). At full size, a killed and a paused leader each left all 1,200 servers up 5 s later, and all returned after a power loss. `test/scale/simulation` now checks, at that size,
that no leader ever declares a running server down. The cause of the two earlier failures stays unknown.

`BenchmarkClusterMap` no longer tells: its emulated servers send no keepalives and answer no probe, so it counted 395 of 480 down on four saturated cores.
