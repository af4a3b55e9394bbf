# guides-4: A large machine of a small cluster stays emptier than the others

Status: fixed

A tester, a model, saw it, and another isolated it. Promise: P18.

- Trigger: one of four machines has just under a third of the capacity, and files fill two thirds of the cluster.
- Harm: 40 s later, the loads differed by 6.9, 7.1, 8.8, 10.5, 11.7 and 55.7% of capacity, on a saturated machine. In two runs with larger stores, 4.1 and 21.5% stayed
  unchanged for 2 minutes. fd9302c had 5.5% in one of three runs, and at most 5% in the others.
- Cause, from reading: `planRebalancing` gives a machine no partition beyond `maxCountPerMachine`, here 40 of 43, which every run had reached. It never exchanges a small
  partition of that machine for a large one of the other three. The largest difference is not diagnosed further.

`test/bugs/testdata/guides/large_machine_stays_emptier.sh` showed it in 6 of 6 runs, and its control passed in 3 of 3.
It now writes 54 MiB instead of 64, which fit even if the uploads avoid the large machine.

A fixer, a model, read the planner and wrote no code. The limit keeps three partitions writable without that machine (P4). An exchange would help only while sizes differ:
with 40 of 43 equal partitions, the machine holds 93% of the data, and equal loads need 99%.

**Fixed.** There were two causes, and the script needs both changes. Each figure is the runs that came within 5%.

| change | runs |
| --- | --- |
| Three other stores form only one set of three, so one partition off the large machine suffices instead of three | 3 of 6 |
| A move of an empty partition no longer counts as a recent move. After the large machine had joined, every small one was barred from receiving for 24 hours, unless the difference reached 17.5% | 2 of 8 |
| both | 8 of 8 |

**Wrong guess:** that only the large machine was behind. In the first run that failed after the first change, the largest difference was between two small ones.
`TestLargestMachineLacksOnlyThePartitionThatItsOutageNeeds` and `TestMoveOfAnEmptyPartitionMayBeReversed` each fail without their change.
