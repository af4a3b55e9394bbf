# store-22: The simulated operator repeats `trust-disk` without `--force`

Status: fixed

The lead, a model, saw seed 1300367 of ab063ef fail with "client-0 cannot commit after the last fault". The defect was in the simulation.

**Cause.** Two of four witnesses were empty, so the operator passed `--force`. One witness stored the new era, with a shorter list of witnesses, and an empty one did not.
The command failed with "run the command again". The operator judged by the log's list, which now had a majority, and omitted `--force` from then on.
The replica judged by the newer list, and asked for `--force` each time.

**Fix.** The operator judges by the newest list that a witness holds, as the replica does. The seed then passed on ab063ef, and lost no entry.
