# mount-20 (= names-7): A save by rename detects no conflict with a save that keeps a backup

Status: open

Found by the mount tester, a model.

A rename to an absent name keeps its version, which was older than the other save's start.

The first fix made the last step of a save add a version, by a copy. A copy and a rename put the save into the history twice, and a copy and a removal changed the file's identity. The names tester, a model, found
three regressions (names-1, -2, -3), and that Word's names were not recognized (names-7). That fix is undone.

The second saver now detects the rename: the lock on its temporary name returns the catalog's time, and a target whose change time is later is a conflict. `chmod` changes that time too, so a target that the mount
knew at that name before the save, and the mount's own change, are exempt. The differential test's model counts those changes as possible conflicts.

What remains: feature level 1 stores no change time, so the conflict is not detected before `upgrade finalize`.

Test: `TestSavesByRename`, "a save with a backup causes a conflict". It fails without the fix and passes with it. Both bugs' scripts pass.

Cost: the field `name_read_time` in `SetLocksResponse`. Another machine's `chmod` of the target during a save is a conflict if this mount had not looked the target up before.
