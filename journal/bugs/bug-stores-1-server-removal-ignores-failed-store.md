# stores-1: `server remove` ignores the last copies on a failed store

Status: open

Of four servers with two stores each, one had a failed store, and two others were killed before the repair had finished. `store remove` of the failed store exited 4.
`server remove --no-wait` of its running server exited 0. Nothing was lost: the command deletes no file, and `server drain --cancel` undoes it.

**Cause.** `checkDeparture` considers only a server's registered stores, and a failed one is not registered.

**Not tried.** Applying the check of a failed store to its server. That check covers every partition, so it would refuse the removal whenever any block of the cluster is unreadable.
