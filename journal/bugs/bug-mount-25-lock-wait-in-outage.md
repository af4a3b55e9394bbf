# mount-25: A blocking lock fails in an outage of 45 s

Status: fixed

The mount tester, a model, paused the catalog while a process waited in `flock`. Lock requests had the timeout of calls
on names, and have that of open files. The test showed that a second request on the file still failed, in the client's
wait for the first one, so that wait follows the context too.

`TestLockRequestsWaitDuringAnOutage` failed on the code without the fix, and passes with it. Its script passes. Cost:
none.
