# mount-29: A killed mount's changes are not recovered after their directory is renamed

Status: fixed

Found by the mount tester, a model.

The recovery found the base and the directory by their old paths. The spool's journal now also has the directory's inode, and the recovery tries both inodes first. The paths remain for deleted entries and for feature level 1.

Test: `TestStateOfAFileOutlastsItsInode`, "a spool follows its directory". It fails without the fix and passes with it. The bug's script passes.

Cost: the optional field `directory_inode` in a spool's journal.
