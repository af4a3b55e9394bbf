# connectors-14: Without root, an unrelated non-dumpable process makes a refused save succeed

Status: fixed

The connectors tester, a model, started such a process during a save. It could not be scanned, so it counted as a
holder, and `close` returned before the commit. It counts only if it descends from a process that used the handle.

`testUnprivilegedUser` failed on the code without the fix, and passes with it. Its script passes. Cost: a non-dumpable
orphan that has not written yet no longer delays the commit.
