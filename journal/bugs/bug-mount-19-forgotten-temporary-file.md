# mount-19: A save by rename detects no conflict once the kernel has dropped the temporary file's inode

Status: fixed

Found by the mount tester, a model.

The version at which the save began ended with the kernel's inode. It is now in the record of [applications-22](bug-applications-22-inode-number.md). The inode of a file with a temporary name is also kept until its rename, or for 10 minutes.

Test: `TestStateOfAFileOutlastsItsInode`, "a forgotten temporary file conflicts". It fails without the fix and passes with it. The bug's script passes.

Cost: that of applications-22.
