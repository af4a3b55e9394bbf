# writes-9: Before `upgrade finalize`, another mount's `copytruncate` diverts an appender

Status: fixed

Found by the writes tester, a model.

The fix of [upgrade-5](bug-upgrade-5-appends-enter-replacement.md) caused it: at level 1, it took every version that does not extend the log for a replacement. A prefix of the log, and a version that follows an empty one in the history, now count as the same file. Accepting every shorter version would have let appends enter most replacements again.

Test: `TestSavesByRename`, "a truncation is no replacement", at level 1. It fails without the fix and passes with it. The bug's script passes.

Cost: at level 1, appends also follow a replacement by an empty file.
