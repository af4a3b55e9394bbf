# promises-12: renames are not followed before `upgrade finalize`

Status: closed. It needs feature level 1, at which v0.4.0 does not run. Its script is in commit 0c21937.

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks M20, which had no exception for level 1. 4 s after the renames, an `open` in the working directory gave `ESTALE`, `getcwd` gave
the old path, and the writer's `close` gave `EBUSY` and a conflict name.

**Cause.** At level 1 the mount addresses everything by path.

v0.2.0 has it too. The tester attempted no fix.

**Partial fix.** Upgraded replicas accept an inode path in a lookup at level 1, although not in a commit. The poll of working directories now uses one.
After a failed commit, a writer looks its inode up, and commits at the new path if the version is still its base.
`TestRemoteRenamesAreFollowedAtEachLevel` failed at level 1 without this, and passes with it, as does the tester's script.

**Cost.** At level 1, the lookups for moved directories that level 2 makes, one lookup for each conflict, and a refused commit before each commit of a renamed file.

**What remains.** A replica of v0.1.0 has no lookup by inode, as `promises-12_renames_beside_old_replicas.sh` shows. Level 1 stores no successor for a
rename over a file. A file that was also changed, and a new file that is closed before the mount has found its directory's move, are not followed either.

A new tester, a model, tried the fix. At level 1, writers and appenders followed another mount's rename, also after the old name was created again, except for signals-1, but `fchmod` on such a descriptor gave `ENOENT`; working directories were not tried.
