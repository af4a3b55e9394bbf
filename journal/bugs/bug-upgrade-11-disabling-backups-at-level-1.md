# upgrade-11: Before `upgrade finalize`, `catalog backup-schedule --disable` exits 0 and backups continue

Status: fixed

Found by the upgrade tester, a model. At level 1 the command deletes the schedule, and an absent schedule selects local backups.
Storing anything else would diverge from v0.1.0, so the request is refused before it is proposed, with the command to run (U3).

`TestDisablingBackupsIsRefusedUnlessItTakesEffect` fails without the fix, and the script passes. Cost: until `upgrade finalize`, a
schedule can be moved to another directory, but not removed.
