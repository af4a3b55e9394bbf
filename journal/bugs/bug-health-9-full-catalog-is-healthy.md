# health-9 (= recorded-19): `status` is healthy while full or slow catalog disks stop all commits

Status: fixed

The health tester, a model, found it with full disks, and the simulation with slow ones. The status writes nothing, and replicas
that all wait count as current.

Instead of an alert for each cause, the leader commits an empty entry every 3 s, and raises the critical `commits_stalled` while
that fails or takes 10 s. Watching clients' proposals would miss an idle cluster.

`TestStatusIsUnhealthyExactlyWhileCommitsAreTooSlow` fails without the fix, and the tester's script passes. The recorded seeds
were not replayed, because the probe changes their schedules. Cost: one log write every 3 s.
