# scripts-17: if one file is restored before `restore -r`, its deleted parents return with mode 755

Status: fixed

Found by a tester, a model, on b44e182. Promises: CL16. Also on fd9302c. The cause comes from reading.

- Trigger: `rm -r /show`, `restore /show/shot/scene`, `restore -r /show`. `/show/shot` had mode 2770.
- Cause: `undeleteEntry` (internal/catalog/namespace/restore.go) creates the parents with default attributes, and
  `mergeDirectories` keeps those of the existing directory.

`test/bugs/testdata/scripts/restore_loses_directory_mode.sh` showed it in 3 of 3 runs, and its control passes.
No fix was attempted.

A fixer, a model, read it and wrote no code. Giving the parents their former attributes changes the effect of a log entry, so it needs a new feature level.
The command could create them itself, but that needs a write grant on each parent, and would leave the bug in the Go library and the Python package.

**Fix**, at feature level 3. The parents that a restore creates get the mode and extended attributes of the deleted ones.
`TestRestoreOfOneFileRecreatesItsParentsWithTheirAttributes` replaces the script, which passed after the fix.
