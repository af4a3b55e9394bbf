# applications-16: Sequential steps on a `.part` file cause conflicts

Status: fixed

Found by the applications tester, a model.

Any later version of a temporary file, and its absence, counted as an overwrite. It now counts only if the file, under its own name or its target's, no longer begins with this mount's content. A rewrite by another machine within 10 minutes is still a conflict: it is the same sequence of calls as an overlapping save.

Test: `TestSavesByRename`, "sequential steps cause no conflict". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
