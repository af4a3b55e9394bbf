# applications-20: A working directory keeps its old mode

Status: fixed

Found by the applications tester, a model.

Permissions were checked against the mode of the last lookup, and a working directory gets none. Each check of a directory now reads its mode first. A permitted search relies on it for 100 ms, so that a path does not cost two lookups for each component.

Test: `TestModeBits`, "a working directory's remote mode". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: one more catalog lookup for each change of a directory by a process without `CAP_DAC_OVERRIDE`.
