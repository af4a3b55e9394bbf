# mount-61: An ordinary unmount logs a false warning

Status: fixed

A developer, a model, saw "if this mount is killed, calls may wait until `umount -f`" in the logs of tests, at their unmounts.
The shell that aborts a killed mount's connection exited with the status of `read`, which is 1 at the end of its input. It now exits with 0.

`TestAbortScriptSucceedsAtUnmount` failed without the fix, and passes with it. Cost: none.

Another tester, a model, ended mounts by `fusermount3 -u`, SIGTERM, SIGINT and SIGHUP: none logged the warning, and each did on ab063ef.
