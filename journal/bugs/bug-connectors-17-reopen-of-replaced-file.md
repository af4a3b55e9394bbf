# connectors-17: Reopening an `O_PATH` descriptor of a replaced file overwrites the replacement

Status: fixed

Found by the connectors tester, a model.

A reopen moved an inode without handles to whatever had its path. A writer now gets `ESTALE` if that is another file. A reader still gets the newest version, as bind mounts are documented to. Feature level 1 cannot show another machine's replacement; see [upgrade-5](bug-upgrade-5-appends-enter-replacement.md).

Test: `TestSavesByRename`, "a replacement is not reopened for writing". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
