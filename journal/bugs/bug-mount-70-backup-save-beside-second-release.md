# mount-70: Beside replicas of v0.2.0, a save by rename misses a save with a backup

Status: fixed

A developer, a model, found it by reading the fix of [mount-20](bug-mount-20-save-with-backup.md). It breaks M18.

A leader of v0.2.0 reports neither its time nor renames, and at level 2 the mount lists no directory. So every rename counted as older than the save, which replaced the other machine's.

The mount now takes the save's start from its own clock under such a leader. `TestSaveByRenameBesideEarlierReplicas` failed at level 2 without that, and passes with it.

Cost, until the replicas are upgraded: a rename within the clocks' difference of the save's start is misordered, and another machine's `chmod` can be a conflict, as in saves-3.

A new tester, a model, made about 80 saves by rename in turn on two mounts beside v0.2.0 replicas, and saw no false conflict.
