# recovery-3: A revoked administrator downloads the catalog and runs `trust-disk` on a rebooted replica

Status: fixed

Found by the recovery tester, a model. A recovering replica filtered by its last checkpoint.

Without a leader, a replica now replays the user commands of its log on a snapshot. A saved list would add a format, and miss the
last second. `trust-disk` and unconfirmed backups also ask the other replicas and the witnesses, because the disk may be old or
empty.

`TestRebootedReplicasRefuseARevokedAdministrator` fails without the fix, and the tester's script passes. Cost: those two commands
wait up to 1 s for silent nodes.
