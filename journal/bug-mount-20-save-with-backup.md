# mount-20: A save by rename detects no conflict with a save that keeps a backup

Status: fixed

Found by the mount tester, a model.

A rename to an absent name keeps its version, which was older than the other save's start. The last step of a save from a name such as `NAME@` or `NAME.tmp` now adds a version, as in [mount-16](bug-mount-16-log-rotation.md).
Doing so for every rename would break the rule that a rename keeps version and history, and comparing change times would make `chmod` a conflict.

That copy and rename put each of Blender's saves into the history twice, which `TestUploads` refused. After a backup, a temporary file that has content and no lock is therefore copied and removed.

Test: `TestSavesByRename`, "a save with a backup causes a conflict". It fails without the fix and passes with it. The bug's script passes.

Cost: one lock query for a save with a backup; another mount that is writing its temporary file gets a conflict. Any other save to an absent name from such a temporary name appears twice in the history.
