# recovery-10: Restoring an older backup first destroys the users of the newer one

Status: fixed

Found by the recovery tester, a model. A restore's revocations looked like an administrator's.

They now carry a marker, and a later restore undoes them for the users that its backup has. Older replicas would drop a new field
of that row and diverge, so the marker is the highest bit of the credential's restriction. Each list loses its marked revocations
before lists are merged, so a real revocation on any server prevails.

`TestRestoreOfANewerBackupReturnsItsUsers` fails without the fix, and the tester's script passes. No cost.
