# recovery-9: A restore from a cluster's first backup gives revoked administrators their access back

Status: fixed

Found by the recovery tester, a model. The backup listed no block server, and 0 of 0 counted as a majority. That now needs
`--force`, after which the catalog adopts the revocations when the servers register
([operations-16](bug-operations-16-forced-restore-readmits-users.md)).

`TestSurveyWithoutBlockServersNeedsForce` fails without the fix, and the tester's script passes.
