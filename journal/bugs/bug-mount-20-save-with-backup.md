# mount-20 (= names-7): A save by rename detects no conflict with a save that keeps a backup

Status: fixed

Found by the mount tester, a model.

A rename to an absent name keeps its version, which was older than the other save's start.

The first fix made the last step of a save add a version, by a copy. A copy and a rename put the save into the history twice, and a copy and a removal changed the file's identity. The names tester, a model, found
three regressions (names-1, -2, -3), and that Word's names were not recognized (names-7). That fix is undone.

The second saver now detects the rename: the lock on its temporary name returns the catalog's time, and a target whose change time is later is a conflict. `chmod` changes that time too, so a target that the mount
knew at that name before the save, and the mount's own change, are exempt. The differential test's model counts those changes as possible conflicts.

Feature level 1 stores no change time. There, each new file lists the first 1,024 entries of its directory, and a target that had another version in that listing is a conflict.
The test below now runs at level 1 too, where it failed without this, and the script passes in its earlier form. A listing of 4,096 entries made a creation take 82 ms instead of 29 ms
on an overloaded 8-core VM, so we lowered the limit.

What remains, before `upgrade finalize`: a target that sorts after the listed entries or is in another directory, and a save during which the mount creates 4,096 other files.
Listing everything would make filling a directory take quadratic time.

Test: `TestSavesByRename`, "a save with a backup causes a conflict". It fails without the fix and passes with it. Both bugs' scripts pass.

Cost: the field `name_read_time` in `SetLocksResponse`. Another machine's `chmod` of the target during a save is a conflict if this mount had not looked the target up before.

## Renames in the replicas' memory

Each replica now remembers, for the last 131,072 renamed files, the log index of the rename. A save compares that with the index at its start, in any directory
and whatever the names. `testConflictAcrossDirectories` failed at level 1 without this, and passes with it. The script passes with upgraded replicas.

The listing still decides if the replica that answers runs an earlier release, or has restarted or installed a snapshot during the save. No complete fix is possible there:
at level 1, a rename to an absent name leaves the same rows whether it preceded the save's start or followed it. `mount-20_backup_save_beside_old_replicas.sh` shows that.

Cost: up to about 16 MiB in each replica, and at level 1 one lookup for a save over a file that the mount did not know before.

A new tester, a model, ran Git, `sed -i` and `rsync` on two mounts in turn at level 1, with replicas of three releases, and saw no
false conflict.

A second reader, a model, got `EBUSY` for all 59 saves that raced a rename during a rolling upgrade, six leader kills and the finalization, saw the known miss beside v0.1.0, and by reading found no change to the effect of a log entry.

## An undecidable order is a conflict

A developer, a model, reversed the default. If the replica's record does not cover the save, a target that is neither in the listing nor was known to the mount before is a conflict, which keeps both saves.
The script's first save, `scene@` beside 1,024 other entries, was then refused too. A new file in such a directory therefore also lists 64 entries from its own name without the extension.

`TestSaveByRenameBesideEarlierReplicas` failed at level 1 without the fix, and passes with it, as does the script. Cost: that second listing, and [mount-71](bug-mount-71-undecidable-save-is-refused.md).

A new tester, a model, saved in turn on two mounts with `sed -i`, `rsync` and `os.replace` among 1,100 entries, and with Git, beside v0.1.0 replicas, and got a false `EBUSY` only for a rename from another directory (mount-71).
