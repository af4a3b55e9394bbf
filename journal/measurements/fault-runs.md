# Long fault runs of v0.3.0

These longer runs on real processes found no violation. In each `faults run`, the space was back within 11 s.

| run | commit | seed | size |
| --- | --- | --- | --- |
| `faults run` | dbd6c59 | 801 | 54 faults, 172,000 events |
| | fd79377 | 803 | 33 faults, 107,000 events |
| with 512 KiB blocks and 64 clients | dbd6c59 | 802 | 43 faults, 89,000 events |
| library, CLI, mount and Python on shared files | dbd6c59 | 81 | 47 faults, 12,700 calls |
| | fd79377 | 82 | 34 faults, 9,200 calls |
| | 4b0a2af | 911 | 15 faults, 6,400 calls |
| `test/history`, with 3 replicas | 0a4c1cf | | 42 faults, 53,000 events |
| with 5 replicas | 0a4c1cf | | 48 faults, 70,000 events |
| with a restore | 020742f | | 57 faults, 74,000 events |

The restore run's 132 first reports came from the checker, which had swapped two commits with unknown outcomes. With 1438c53's checker, it has none.

Both runs of `test/mounthistory` found a violation. Each tool's checker found all of its planted violations in each record.

| replicas | commit | size | violation |
| --- | --- | --- | --- |
| 3 | 020742f | 89 faults, 46,000 events | [histories-1](../bugs/bug-histories-1-lapsed-holder-publishes-stale-journal.md), since fixed: SQLite lost 28 transactions |
| 5 | 0a4c1cf | 77 faults, 48,000 events | [histories-2](../bugs/bug-histories-2-unlock-fails-after-commit.md): an unlock gave `EBUSY` for a committed write |

On ab063ef, 9,995 of the simulation's seeds 1300001 to 1310000 passed, in 112 minutes on 16 cores of a shared 32-core VM. These failed:

| seed | cause | status |
| --- | --- | --- |
| 1300367 | [store-22](../bugs/bug-store-22-simulated-operator-omits-force.md): the simulated operator omitted `--force` | fixed |
| 1303137 | [store-23](../bugs/bug-store-23-transient-errors-read-as-loss.md): transient read errors were reported as a loss | fixed |
| 1305319 | [store-24](../bugs/bug-store-24-election-backoff-outlasts-fault.md): an election's backoff outlasted the fault | open |
| 1307690, 1309443 | [store-25](../bugs/bug-store-25-healthy-beside-overdue-garbage.md): a healthy status beside overdue garbage | open |
