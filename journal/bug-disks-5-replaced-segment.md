# disks-5: An active segment that is replaced by another file is not detected

Status: open

Found by the tester of the stores' fixes, a model, in one run. Replacing it on three servers in turn lost a file under a healthy status.
The check of disks-4 compares the name, not the inode. Time ran out.
