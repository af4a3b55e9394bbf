# history-5: A restart of the leader drops a shared lock on a file that was renamed over another

Status: fixed

Found by the history tester, a model.

After the purge of the rename's source, the catalog cannot find the locked file's path. It then required a grant on `/`, and dropped the report's set without telling the holder. A report of such a set is now accepted; new requests are still checked. A set that is denied for another reason is [reported as lapsed](bug-access-16-lock-outside-grant.md).

Test: `TestSharedLockOnAFileThatReplacedAnotherSurvivesLeaderChange`. It fails without the fix and passes with it. The bug's script passes.

Cost: a user's modified client could report a shared lock that it never got on such a file, without a read grant. That reveals nothing, and `lock ls` shows it.
