# mount-29: A killed mount's changes are not recovered after their directory is renamed

Status: fixed

Found by the mount tester, a model.

The recovery found the base by its old path. It now tries the base's inode first, and saves beside it. The path remains for deleted entries and for feature level 1. A new file has no base, and is still recovered at its old path: recording its directory's inode would change the spool's format.

Test: `TestStateOfAFileOutlastsItsInode`, "a spool follows its directory". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
