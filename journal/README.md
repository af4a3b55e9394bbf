# Journal

Each entry covers one design decision: the problem, the options with their measurements, and the wrong guesses. An entry
describes the code at the time it was written; [docs](../docs) describes it today.

| subject | entries |
| --- | --- |
| Foundations | [prior work](prior-work.md), [rules that bounded models rejected](rejected-rules.md), [tree format](tree-format.md), [transport](transport.md) |
| Client | [lease and pins](client-session.md), [bounded memory](client-memory.md), [failover of a put](put-failover.md) |
| Catalog | [data model](catalog-data-model.md), [commit outcomes](commit-outcomes.md), [many writers on one file](combiner.md), [restore](catalog-restore.md), [divergent replicas](state-checks.md) |
| Consensus | [deterministic core](consensus-core.md), [Raft log](raft-log.md), [slow leader](slow-leader.md) |
| Block servers | [write path](store-write-path.md), [index and recovery](store-index-and-recovery.md), [placement](placement-policy.md), [sync and release](sync-and-release.md) |
| Garbage collection | [coordination](gc-coordination.md), [marking](gc-marking.md) |
| Interfaces | [command line](command-line.md), [large inputs](large-inputs.md), [the mount's inodes](mount-inodes-and-saves.md), [when the mount commits](mount-last-close.md), [Python](python-package.md) |
| Operations | [access control](access-control.md), [quotas and audit](quotas-and-audit.md), [monitoring](monitoring.md) |
| Performance | [baseline](baseline.md), [roofline](roofline.md), [publish path](publish-path.md), [read path](read-path.md), [fan-out or forwarding](replication-topology.md), [overload](overload.md), [catalog speed and the cost of GC](catalog-speed.md), [metadata at scale](metadata-scale.md), [many machines](many-machines.md), [many clients](many-clients.md) |
| Tests and reviews | [simulable production code](scheduler-and-state-machine.md), [seeded simulation](simulation.md), [deliberate mistakes](deliberate-mistakes.md), [independent check](independent-check.md), [design review](design-review.md), [review of assumptions](assumptions-review.md), [first use](first-use-review.md) |
