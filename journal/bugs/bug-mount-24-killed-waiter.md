# mount-24: Killing one waiter makes the other waiters' `flock` fail

Status: fixed

The mount tester, a model, killed one of the jobs in a queue of `exec 9>lockfile; flock 9`. The next `O_TRUNC` failed
the inode that they shared. A killed handle interrupts nothing if it has only emptied a file that was empty, or that
another open writer has emptied too. An empty draft has no data of a killed process, so an edit takes it over.

`testKilledWaiter` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
