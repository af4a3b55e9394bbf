# recovery-2: `trust-disk` discards the commits of a running replica that stalls for 1.5 s

Status: fixed

Found by the recovery tester, a model. The command waited 1 s for replies, whoever was running.

It now waits 5 s for a silent member. A longer wait alone only moves the limit, so it is then refused, with the name, if that
member sends pings or its kernel accepts a connection. `--force` overrides that. An unconfirmed backup now comes from the highest
log, not the highest applied index.

`TestOverrideWaitsForAReplicaThatIsBrieflySilent` and `TestOverrideIsRefusedWhileARunningReplicaIsSilent` fail without the fix,
and the script passes. Cost: the command takes about 5 s longer.

With the longer wait, seed 176 of `TestRandomDisastersBeforeFinalizing` reached an older hang: on a removed replica that every
member answers, the command never returned. It is now refused (`TestOverrideOnARemovedReplicaIsRefused`).
