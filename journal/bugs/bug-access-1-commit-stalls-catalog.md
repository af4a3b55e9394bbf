# access-1: One permitted commit of one user stops the whole catalog

Status: fixed

Found by the access tester, a model. Thousands of clones each decoded a source with 43,000 attributes, which the budget does not
charge.

The charges are part of the log's format. So the leader runs each commit of over 16 operations on a snapshot first, meters every
decoded row, and refuses the commit at the limit. The prefetch has the same meter. `TestAttributesOfSourcesCountAgainstACommit`
fails without the fix, and the tester's script passes.

That was not enough: a concurrent rename put the costly file under a commit that had passed, at the first attempt (58 s). Once a
process has written an entry with over 256 attributes, a large commit therefore excludes other commits from its check to its
application (`TestNoCommitOvertakesAScreenedOneBesideCostlyEntries`, which fails without that).

That still failed after a restart, when the process had not seen the entry and a directory was renamed. So a process now assumes such
entries until, as the leader, it has scanned its state and found none (`TestCostlyEntriesOfAnInstalledStateAreFound`). After
256 distinct attribute names, the commit that sets another also runs alone, so that small commits cannot add up unseen.

Cost: the leader executes large commits twice, the first time outside the apply loop. Beside costly entries they are not
pipelined.
Each process that leads scans the entries once, which takes minutes for 100 million (estimated).

**At feature level 3,** apply charges those reads itself (`TestAttributesThatArriveBeforeTheLogEntryCountAgainstACommit`). The first execution, the lock and the scan
remain only for level 2, whose log entries must keep their effect. The lock was once deleted there too, which reopened the race until `upgrade finalize`. Locking every large commit would
need no scan, but would end their pipelining for the whole of an upgrade.
