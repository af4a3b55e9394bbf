# store-14: Elections under 20 s apart hide `gc_stalled`

Status: fixed

The second reader of [seeds-5](bug-seeds-5-new-leader-lacks-sweep-reports.md), a model, suspected it, and the block store's developer, a model, showed it in virtual time.
It takes a server whose swept cycle has no row, while no remaining row is overdue: soon after a restore, or after `cycle_interval` was raised.

**Cause.** Each new leader gave that server another 20 s to sweep from its peers.

**Fix.** A server's poll says how long it has been behind without progress, and the leader counts that time. A server of an earlier release omits the field, and gets the 20 s as before.

**Test.** `TestFrequentElectionsHideNoBacklog` failed without the fix. There is no script.

A new tester, a model, killed the leader 14 times in under 2 minutes, half of them beside a paused block server, and saw no false `gc_stalled`, but
could not produce the original case on real processes.
