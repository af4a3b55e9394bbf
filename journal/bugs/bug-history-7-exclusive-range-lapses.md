# history-7: An exclusive range lapses because of a shared lock on another file

Status: fixed

Found by the history tester, a model.

The eviction of a silent holder dropped all its shared ranges, and the client then gave up every range of each affected owner.

The leader now drops only the shared ranges that conflict with the request, and names their owners when the holder returns. If the leader has changed meanwhile, it cannot know which
those were, so all shared ranges lapse. The client keeps exclusive ranges in both cases. `RequireLocks` still fails for a `Lock` that has lost a shared range, because its transaction may have read under it.

The periodic cleanup also took a holder that had not reported to a new leader for idle, and dropped its locks although no request waited. It now leaves them.

Test: `TestOnlySharedRangesThatDelayARequestLapse`, and `TestSharedLockOfSilentClientSurvivesLeaderChangeWithoutARequest` for the cleanup. It fails without the fix and passes with it. The bug's script passes.

Cost: a dead holder can delay exclusive locks after more than one change of leader, until its lease ends.
