# applications-25: A mapping's writeback overwrites a modification time

Status: fixed

The applications tester, a model, set the time after its stores, and the later writeback set it again. A change of the
time [writes the mappings back](bug-applications-8-rename-of-mapped-file.md) first.

`testModifiedTimeOfMappedFile` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
