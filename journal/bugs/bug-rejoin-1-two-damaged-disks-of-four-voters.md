# rejoin-1: While one of five replicas rejoins, two damaged disks stop the catalog

Status: fixed

A model ran the consensus simulation's random tests on the seeds 1000 to 1999 of 06dfddff's consensus code. One failed, for liveness. Nothing was lost.

```
go test ./internal/catalog/consensus/simulation -run RandomFaults -first-seed 1793 -seeds 1 -v -trace-events
```

**Cause.** Replica d rebooted with an intact disk, could not reach every member, and rejoined under a new Raft ID, which left four voters. Before it was promoted, the logs of a and e were
corrupted, and c rebooted. A recovery needs more than half of the voters to have an intact disk (R14), and two of four are not. So the catalog waits for `trust-disk`, as `status` says,
although only two of the five disks are damaged. The fault injector counts those five.

**v0.3.0 has it too.** A second model scripted the sequence: keep Raft's messages from d, reboot it until it rejoins as a learner, reboot c, erase a and e, and heal the network.
Both versions then have no leader after 60 s, and the same alert. On v0.3.0, one of the seeds 1000 to 2999 (1870) also ends in that state.

**Fix.** From feature level 3 on, [half of the voters suffice](../intact-half.md) in this case. Before `upgrade finalize` the catalog still waits for `trust-disk`.

Test: `TestTwoLostDisksOfFiveRecoverWhileAThirdReplicaRejoins`, which fails without the fix. The seed passes with the fix on the code that showed it.
