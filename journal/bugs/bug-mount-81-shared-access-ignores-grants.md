# mount-81: On a shared mount, access ignores grants

Status: open

An independent tester, a model, reproduced what the author had noted. The catalog still refuses the write.

**Cause.** With `default_permissions` the kernel answers `access` from the mode, and sends no request. Reporting modes without write bits would not affect root, and
`cp -p` would copy them. No fix was attempted.

**Test.** `test/bugs/testdata/remaining/mount-81_shared_access_ignores_grants.sh`
