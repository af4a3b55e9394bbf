# Journal

Each entry covers one design decision: the problem, the options with their measurements, and the wrong guesses. An entry
describes the code at the time it was written; [docs](../docs) describes it today. Reviews and checks were made by models.
Each file of [bugs](bugs) covers one bug, and begins with its status: fixed, open, or not a bug.

| subject | entries |
| --- | --- |
| Foundations | [prior work](prior-work.md), [rules that bounded models rejected](rejected-rules.md), [tree format](tree-format.md), [transport](transport.md), [slices](slices.md), [rolling upgrades](rolling-upgrades.md), [no feature level 3](no-feature-level-3.md), [leaving level 1](level-1-migration.md) |
| Client | [lease and pins](client-session.md), [bounded memory](client-memory.md), [failover of a put](put-failover.md), [ranged reads](ranged-reads.md), [read-ahead](read-ahead.md), [shifted saves](shifted-saves.md), [write buffer](write-buffer.md), [outages](transfer-outages.md), [following the membership](following-the-membership.md), [retry policy](retry-policy.md), [disk cache](disk-cache.md), [aged headroom](aged-headroom.md), [operation timeout](operation-timeout.md), [direct reads](direct-reads.md), [draining a backlog](draining-a-backlog.md) |
| Catalog | [data model](catalog-data-model.md), [commit outcomes](commit-outcomes.md), [many writers on one file](combiner.md), [restore](catalog-restore.md), [divergent replicas](state-checks.md), [row checksums](row-checksums.md), [inode paths](inode-paths.md), [bounded work](namespace-bounds.md), [locks](locks.md), [leader tasks](leader-tasks.md), [admission](catalog-admission.md), [reads beside a large commit](speculative-commits.md), [point reads](catalog-point-reads.md), [past rows](namespace-history.md), [change log](change-log.md), [retained bytes](retained-bytes.md), [applier cost](applier-cost.md), [commit cost](commit-cost.md), [strict turns](strict-turns.md), [audit archive](audit-archive.md), [large catalog](large-catalog.md), [snapshots](snapshots.md), [purge pipeline](purge-pipeline.md), [serial patches](serial-patches.md), [staged commits](staged-commits.md) |
| Consensus | [deterministic core](consensus-core.md), [Raft log](raft-log.md), [slow leader](slow-leader.md), [witnesses](catalog-witnesses.md), [paced consensus](paced-consensus.md), [intact half](intact-half.md), [paced background work](paced-background-work.md), [idle leader](idle-leader.md) |
| Proxies | [proxies as nodes](proxy-registry.md), [forwarding](forwarding-through-proxies.md), [credit windows](credit-windows.md), [block requests](proxy-blocks.md), [liveness](liveness.md), [fallback to replicas](fallback-to-replicas.md), [packet budget](packet-budget.md), [proxy congestion](proxy-congestion.md), [read routing](read-routing.md), [slow proxies](slow-proxies.md), [block path overload](block-path-overload.md), [mild overload](mild-overload.md) |
| Block servers | [write path](store-write-path.md), [index and recovery](store-index-and-recovery.md), [placement](placement-policy.md), [sync and release](sync-and-release.md), [suspect records](suspect-records.md), [unusable stores](store-faults-and-repair-order.md), [disk scheduler](disk-scheduler.md), [capped disks](capped-disks.md), [small blocks](small-block-segments.md), [idle cost](block-server-idle-cost.md), [upload reserve](upload-reserve.md), [changing one disk](store-administration.md), [repair limit](repair-limit.md), [closed loop on hard disks](closed-loop-on-hard-disks.md) |
| Garbage collection | [coordination](gc-coordination.md), [marking](gc-marking.md), [deferred marks](deferred-marks.md), [full cluster](full-cluster.md), [purge lag](purge-lag.md) |
| Interfaces | [command line](command-line.md), [large inputs](large-inputs.md), [the mount's inodes](mount-inodes-and-saves.md), [when the mount commits](mount-last-close.md), [large directories](mount-directories.md), [Python](python-package.md), [appends and outages in the mount](mount-appends-and-outages.md), [resumed downloads](resumed-downloads.md), [a commit that outlasts its close](mount-commit-after-timeout.md), [the mount's limits](mount-limits.md), [the life of a save](mount-save-state-machine.md), [mount cache](mount-cache.md), [shared mount](shared-mount.md), [snapshot mount](snapshot-mount.md), [small files](small-files.md) |
| Operations | [access control](access-control.md), [quotas and audit](quotas-and-audit.md), [monitoring](monitoring.md), [node authority](node-authority.md), [user limits](user-limits.md), [partial failures](partial-failures.md), [maintenance](maintenance.md), [space by sampling](space-by-sampling.md), [background verification](background-verification.md), [mirror](mirror.md), [replica issuers](replica-issuers.md) |
| Performance | [baseline](baseline.md), [roofline](roofline.md), [publish path](publish-path.md), [read path](read-path.md), [fan-out or forwarding](replication-topology.md), [overload](overload.md), [catalog speed and the cost of GC](catalog-speed.md), [metadata at scale](metadata-scale.md), [many machines](many-machines.md), [many clients](many-clients.md), [the second full-size run](full-size-run.md), [catalog headroom](catalog-headroom.md), [put protocol](put-protocol.md), [relays](relays.md), [cluster map downloads](cluster-map-downloads.md), [pipelined repair](pipelined-repair.md), [timings after slices](timings-after-slices.md), [cost of the fixes](cost-of-fixes.md), [v0.3.0 at full size](full-size-baseline.md), [the collapse in simulation](full-size-simulation.md), [the catalog alone](catalog-alone.md), [breakdown of an operation](bench-breakdown.md), [measurements of earlier releases](measurements), [full size with proxies](full-size-with-proxies.md), [clone against etcd](clone-against-etcd.md), [recovery times](recovery-times.md), [request cost](request-cost.md) |
| Tests and reviews | [simulable production code](scheduler-and-state-machine.md), [seeded simulation](simulation.md), [deliberate mistakes](deliberate-mistakes.md), [independent check](independent-check.md), [design review](design-review.md), [review of assumptions](assumptions-review.md), [first use](first-use-review.md), [strict CI](strict-ci.md), [one test cluster](one-test-cluster.md), [consensus in the simulation](consensus-in-the-simulation.md), [mounts against a local file system](mount-differential-testing.md), [fast CI](fast-ci.md), [proxies under faults](proxies-under-faults.md), [test of the restructured mount](mount-independent-test.md), [test of purge and stores](purge-and-stores-independent-test.md), [mirror user tests](mirror-user-tests.md), [mount caches independent test](mount-caches-independent-test.md), [regression runs and changed tests](regression-runs-and-changed-tests.md), [snapshots and operations independent test](snapshots-and-operations-independent-test.md), [staged commits and issuers independent test](staged-commits-and-issuers-independent-test.md) |
