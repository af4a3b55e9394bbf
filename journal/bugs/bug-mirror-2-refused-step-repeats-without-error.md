# mirror-2: a refused step that stages a tree is repeated for ever, without an error

Status: fixed

A first copy that exceeded one commit and had a path of 4,096 bytes never ended. It began the staged tree again five times a second, and logged no error. A quota has the same effect.

**Cause.** Staging changes the row's generation. After a failure, the worker compared the row with the generation from before that, and took its own commit for another worker's progress.

**Fix.** It compares with the last row that it has committed. `TestRefusalOfAStagedTreeEndsTheRun`.
