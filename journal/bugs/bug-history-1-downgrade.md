# history-1: A lock that is downgraded while the leader loses its quorum is lost

Status: fixed

Found by the history tester, a model.

The downgrade's log entry deleted the exclusive row, and its response was lost. The holder reported the range as exclusive, and the next term ignored reported exclusive ranges. It now restores one that has no row as shared.

Test: `TestDowngradeWithALostResponseSurvivesLeaderChange`. It fails without the fix and passes with it. The bug's script passes.

Cost: none.
