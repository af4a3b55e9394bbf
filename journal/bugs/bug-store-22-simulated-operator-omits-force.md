# store-22: The simulated operator repeats `trust-disk` without `--force`

Status: fixed

The lead, a model, saw seed 1300367 of ab063ef fail with "client-0 cannot commit after the last fault". The defect was in the simulation.

**Cause.** Two of four witnesses were empty, so the operator passed `--force`. One witness stored the new era, with a shorter list of witnesses, and an empty one did not.
The command failed with "run the command again". The operator judged by the log's list, which now had a majority, and omitted `--force` from then on.
The replica judged by the newer list, and asked for `--force` each time.

**Fix.** The operator judges by the newest list that a witness holds, as the replica does. The seed then passed on ab063ef, and lost no entry.

**Second reader.** Another fixer, a model, checked 3cf10aa and found the simulation as strict as before. No oracle, limit or fault changed.
A witness has a newer list than the log only after a failed `trust-disk`, which the operator repeated anyway, so it intervenes in no new case.
It adds `--force` only while half of the newer list is empty or shut down, where the replica requires it.
With both versions of the condition evaluated on ab063ef, they differed once in seed 1300367, and never in the seeds 1300001 to 1300012.
