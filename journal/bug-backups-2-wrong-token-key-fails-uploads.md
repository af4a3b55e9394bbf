# backups-2: One block server with a wrong `token_key` fails uploads under a healthy status

Status: open

Found by a tester, a model. It shows on fd9302c too. It breaks D3 and O6.

One digit of `token_key` was changed in the `node.toml` of one of four block servers. The server started, and every upload of 2 MB
exited 5 with `user "admin" has no valid token`, and the advice to check the user's configuration. `status` stayed healthy.

**Cause**, from reading. Nothing compares the nodes' keys, so the server stays in the writable partitions. `failover.isFinal` takes
one server's `PermissionDenied` as final, and tries no partition without it.

**Test.** `test/bugs/testdata/backups/wrong_token_key_fails_uploads.sh`. No fix was attempted.
