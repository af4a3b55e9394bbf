# applications-11: `truncate(2)` empties a read-only file

Status: fixed

Found by the applications tester, a model.

The permission filter did not see SETATTR. It now requires write permission for a change of size without a descriptor. `ftruncate` is exempt, as on Linux.

Test: `TestModeBits`, "a read-only file". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: None.
