# access-9: In an insecure cluster, `user revoke admin` also revokes `authority.toml`

Status: fixed

The access tester, a model, could not add an administrator afterwards.

**Cause.** Without a certificate, the issued configuration had the initial administrator's credential ID, 0.

**Fix.** It carries the ID that was drawn.

**Test.** `TestInsecureClientKeepsItsCredentialID` failed without the fix. The script passes.

**Cost.** None.
