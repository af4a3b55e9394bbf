# recovery-12: After an ordinary restart of the catalog, a revoked administrator adds a new administrator

Status: fixed

Found by the recovery tester, a model. The first list came from the checkpoint. The fixes and tests are those of
[access-4](bug-access-4-revoked-administrator.md) and [recovery-3](bug-recovery-3-revoked-admin-on-rebooted-replica.md). The
script passes.
