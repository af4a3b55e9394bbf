# connectors-12: Through Samba, a listing during an outage succeeds and omits files

Status: open

Found by the connectors tester, a model.

Opening the mount's root asked the catalog nothing, so the first error came from `readdir`, which Samba takes for the end. Since [applications-1](bug-applications-1-directory-swap.md),
opening any directory asks the catalog, and Samba reports that error. The bug's script passes. `TestOpeningTheRootFailsDuringAnOutage` fails on fd9302c's binary.

What remains: Samba omits the entries whose `readdir` or `stat` fails, if the outage begins during the listing and outlasts `--timeout`. The mount must return an error by then,
so no fix in it is possible. The guide now starts the gateway with a timeout that is longer than any SMB client's.

We tried `ETIMEDOUT`, `ENOTCONN`, `ESTALE`, `EAGAIN` and `ENOMEM` in place of `EIO`. With each, the listing succeeded with 42 to 301 of 5,000 files.
