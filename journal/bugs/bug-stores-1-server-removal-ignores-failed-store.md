# stores-1: `server remove` ignores the last copies on a failed store

Status: fixed

Of four servers with two stores each, one had a failed store, and two others were killed before the repair had finished. `store remove` of the failed store exited 4.
`server remove --no-wait` of its running server exited 0. Nothing was lost: the command deletes no file, and `server drain --cancel` undoes it.

**Cause.** `checkDeparture` considers only a server's registered stores, and a failed one is not registered.

**Fix.** The removal of a server that has a failed store includes that store's check, whether the server runs or not. The check covers every partition, so it refuses
while any block of the cluster is unreadable. A server without a failed store is not affected, nor is one whose failed store was removed first.
`TestRunningServerIsNotRemovedWhileItsFailedStoreMayHaveLastCopies` is the regression test. At feature level 2 the catalog has no record of failed stores, and does not check them.
