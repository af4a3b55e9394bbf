# recorded-69: One fault run, and four runs of 100 servers, lost their quorum for long

Status: open

Collected from the journal by a model: Fault seed 602 (2bcb914): 110,331 calls without quorum. Four 100-server runs failed; the later pass is unexplained. O7; independent-check.md:174, many-machines.md:14.

The lead, a model, repeated both on a shared 32-core VM, with the product code of this round.

| run | cores | result |
| --- | --- | --- |
| `faults run --seed 602 --duration 12m -- --clients 280` | 8 | Passed, with 121 faults. Each recorder committed 17 of 20 publishes/s, against 2.7; 7,544 calls had no quorum |
| `faults run --block-servers 100 --catalogs 5 --recorders 3 --rate 100 --duration 3m` | 20 | Passed, with 33 faults. It served 104 of 300 publishes/s; 42,489 calls had no quorum, and the longest gap was 12 s |

Both include faults that stop every node. CPU starvation remains the probable cause of the earlier runs, and is unproven: they were not replayed on their commits.

**No script.** It did not recur on one machine, in runs of 3 and 12 minutes, so no trigger is known.

At full size, [a flood of direct clients](../fallback-to-replicas.md) caused such a loss, and is fixed. Nothing shows that it was the cause here, and neither run was repeated.
