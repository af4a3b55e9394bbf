# operations-16: A forced restore readmits revoked users, and the block servers then forget the revocations

Status: fixed

Found by the operations tester, a model. Only the restore collected the saved lists, and a server replaced its list with the
catalog's.

A server now saves the union. In a restored catalog each leader asks every server once, and applies what it lacks with the
existing user commands. Until a server that knows runs, nothing can know of the revocation; the guide says so.

`TestForcedRestoreAdoptsRevocationsOnceTheServersReturn` fails without the fix, and the tester's script passes. Cost: four calls
to each server in each term of a restored catalog.
