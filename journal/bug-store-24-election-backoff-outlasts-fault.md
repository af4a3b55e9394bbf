# store-24: After failed elections, a healthy majority waits up to 10 s for the next one

Status: open

The lead, a model, saw seed 1305319 of ab063ef fail with "client-0 cannot commit after the last fault". Nothing was lost.

**Cause.** Each vote that yields no leader doubles a replica's election timeout, up to 256 to 480 ticks (5.1 to 9.6 s), so that voters with
slow disks can finish. Twice its own write latency is added, at most 2 s. A lost vote looks like a slow one, and no vote request is resent.
In the seed, nine elections failed under packet loss and delay. When the faults ended, the only two voters with the highest log had 166 and 356 ticks
left. The simulation's 30 minutes of settling were 120 ticks. With 30 more minutes, for diagnosis only, a leader was elected when the first timeout
expired, and the seed passed. The simulation is unchanged, so the seed still fails on ab063ef.

**Test.** `test/bugs/testdata/remaining/store-24_election_backoff_outlasts_fault.sh` fails five elections on real processes. In 10 of 10 runs, the next
took 2.7 to 4.7 s. After one failed election, it took under 0.3 s in 4 of 4.
