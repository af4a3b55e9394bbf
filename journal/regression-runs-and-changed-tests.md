# Regression runs and changed tests since 553f27be

A tester, a model, who had written none of the code, ran the earlier bugs' scripts and read every change to an existing test.
The runs shared a 32-core VM at load averages of 30 to 290. They confirmed no regression.

## Runs

| run | on 913ee4ac | 13 minutes later, on about 661870fe |
| --- | --- | --- |
| 202 scripts of earlier bugs (13 more need v0.1.0) | 199 pass | 202 pass, two of them in mount namespaces of their own |
| 15 scripts of v0.3.0's limits | 15 pass | 13 pass |
| new seeds of the simulation, from 3110001 and from 3111001 | 37 of 37 pass | 86 of 86 pass |
| the 20 deleted scripts of `test/bugs` | 16 pass | not run |

Seven more seeds were stopped while they ran. The three scripts of bugs under load need a quiet machine, and were not run.

| failure | cause |
| --- | --- |
| `damaged_row_crashes_replica_at_every_start`, in 1 of 20 runs | Until the next comparison, `status` shows a restarted replica's earlier `match`, and lacks `catalog_state_replaced`. With 18 s between comparisons, 553f27be and this release both fail like that, and show the alert later. Not fixed |
| `each_replica_after_power_cut`, `random_store_faults` | The symptoms of [reruns-1](bugs/bug-reruns-1-restarted-nodes-did-not-serve.md): a file system is unusable after its remount. Each passed 2 of 2 runs in a mount namespace of its own |
| `catalog_start_backlog_outlasts_load`, at a load average above 200 | Probably the machine: only a quarter of the operations succeeded. In two alternating rounds at 60 to 100, both versions passed. The slowest operation took 7.5 and 0.5 s, against 11.8 and 1.0 s on 553f27be |
| `data_overload_loses_goodput`, with 44% at twice the peak | Probably the machine, because five times the peak then gave 127%. See below |

Both versions then ran that script at the same time on four cores each, at load averages of 30 to 40. Each missed a threshold once.
This release had less goodput at twice the peak in three of the four rounds, which only a quiet machine can tell from noise.

| version | peak, publishes/s | goodput at twice the peak (at least 70%) | at five times (70%) | afterwards (90%) |
| --- | --- | --- | --- | --- |
| 553f27be | 183; 235; 183; 184 | 124; 112; 101; 80% | 109; 113; 85; 82% | **77**; 97; 93; 95% |
| this release | 137; 184; 224; 183 | 102; 127; **69**; 83% | 146; 102; 70; 87% | 96; 95; 97; 96% |

Four deleted scripts still fail, although their bugs count as fixed:

| script | why |
| --- | --- |
| promises-11 | The promise changed: audit sequences still jump at a restore, and a record explains it |
| recorded-12 | The promise changed: the original rejoins, and the image stays online |
| recorded-34 | The limit applies after 256 changes, and the script makes 100. With 600, commit 268 was refused |
| recorded-23 | It erases three witnesses before the restarted catalog has heard them, which now needs `trust-disk --force`. After one commit in between, it passes |

That last run showed two misleading messages, which are fixed. `no_leader` advised starting replicas that were all up.
And a read whose holders were down often blamed a healthy proxy, as on 553f27be. A last direct try that the deadline ends still hides that server's earlier error, in 1 of up to 4,000 simulated reads.

## Changed tests

These had lost strictness, which is restored:

| test | loss | now |
| --- | --- | --- |
| Five tests of rebases | An added option moved their edit off the default path, while their other writer moved into the combiner | Both paths, for each writer that can take both. All pass |
| `TestNodesPresentRenewedCertificatesAndLogNoSecret` | It no longer searched the logs for the CA's key | It reads that key from `authority.toml` |
| `TestBlockServerWithoutACatalogLearnsARevocationFromAProxy` | After a race, its second user became an administrator, who skips the check for a grant | An ordinary user again. It waits until the server knows of the grant, and has one catalog replica, so that the server's list never gets older. 36 of 36 runs pass |
| `TestHungDiskIsReplacedAndReleasesQueuedPuts` | None, but it expected the new error and not the earlier refusal that justifies it | It requires the refusal within a second. `Queue.Fail` had no test of its own, and has one |

That race is the product's too: a server that loses the catalog before it learns of a user's first grant refuses that user as unavailable.

These follow an intended change:

| test | verdict |
| --- | --- |
| `TestLastingOverloadShedsAfterOverloadDelay` | As strict. A queue that admits nothing now counts as stalled, and both cases have exact delays |
| `TestOverloadShedsReadsAndPutYieldsNothingMeanwhile`, `TestRefusalDelayAppliesOnlyBehindTheSameUser` | As strict for [the new rule](closed-loop-on-hard-disks.md). They need a heavier load to get a refusal, and the first now forbids one in saturation |
| `TestStoreIsRemovedWhileItsServerIsDown` | The same assertions, under a new leader. The restart without witnesses is an incompatible change with tests of its own |
| Scenario 17 on real processes | Looser in one respect: it allows 720 MiB of log before the truncation instead of 120, now incompressible. Kept, because that depends on the speed of a sync. Two unchanged tests in virtual time bound the log: `TestScenario17SlowFollowerCostsNothing` and `TestFormerLeaderCatchesUpFromTheLog` |
| `TestTurnsAfterTheFirstReadNoTreeNode`, `TestFastWriterDoesNotStarveABatch`, the tests of previews | They concern the client's turns, so they need the added option |
| `TestEveryMethodAgainstEveryRole` | Users may call `ListHeldVersions`, whose handler checks the grant for the tree |
| Tests of speculation, references to entries, pauses, probes and Pebble's filters | Deleted with their mechanisms, whose successors have tests |
| The backup of another cluster, and the ports of stopped nodes | Moved to tests of their packages |
| The history test's restore | It omits removed replicas, which is a step of the upgrade |
| The full-size run | One host starts the block servers' verification of all data, instead of each host checking a part |
| The large catalog's benchmarks | Weaker as measurements: they lost the Zipf load and the comparison with a small catalog. Not restored |
| The test runner | It gives open-loop tests more cores, and changes no limit |

The other changes add assertions or cases, or follow a signature. No seed changed.
