# recorded-23: Lost blocks read as unavailable during any outage

Status: open

It was recorded with [its design](store-faults-and-repair-order.md#lost-or-unavailable). A model reproduced it by erasing three
servers while a drained one was stopped.

**Cause.** The leader concludes no loss while any server is down or any store has failed, because it does not know all of their
partitions.

**Fix.** None. Ignoring a stopped server that had reported all of its stores was tried and reverted: it contradicted
`TestLossIsConfirmedOnlyWhileNoStoreIsOffline`, and helps neither a new leader nor with a failed store. A full fix needs a stored
list of each lost store's partitions, and so a new feature level, for which there was no time.

**Test.** A script shows the bug.

**Cost.** None.

**Second look.** Ignoring only a drained server would pass the script, but leave the bug for every other stopped server, so it was not done.
