# backups-2: One block server with a wrong `token_key` fails uploads under a healthy status

Status: fixed

Found by a tester, a model. It showed on fd9302c too, and broke D3 and O6. One digit of `token_key` was changed on one of four block
servers. Every upload of 2 MB exited 5 with `user "admin" has no valid token`, and `status` stayed healthy.

**Cause.** Nothing compared the nodes' keys, and `failover.isFinal` took one server's `PermissionDenied` as final.

**Fix.** A denial is final only once every known partition has a member that has denied the put. The leader's check of a node returns
a fingerprint of its key, and a difference raises the critical alert `token_key_differs`.

**Test.** `TestDeniedTokenFailsAPutOnlyIfNoPartitionCanServeIt` failed without the failover, and the case `token_key_differs` of
`TestAlertNamesTheNodeWithin30SecondsAndEndsWithItsFault` without the alert. The script passes with the failover alone, and with both.

**Cost.** A put that every server denies tries several partitions before it fails. If the leader's own key is wrong, uploads still fail,
and the alert names every other node. A node of v0.2.0 is not compared.
