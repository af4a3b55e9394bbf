# recovery-6: A restore is accepted beside a running catalog, and stops it

Status: fixed

Found by the recovery tester, a model. Only the new addresses were probed. The restore now also probes the newest membership of
the backup and the witnesses, before it stores anything. A refusal counts as an answer. A replica that the operator's machine
cannot reach still looks stopped.

`TestRestoreAtNewAddressesIsRefusedBesideARunningCatalog` fails without the fix, and the tester's script passes. Cost: up to 10 s
for machines that are off.
