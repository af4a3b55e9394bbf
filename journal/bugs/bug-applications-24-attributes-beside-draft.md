# applications-24: A file with uncommitted writes hides another machine's `chmod`

Status: fixed

Found by the applications tester, a model.

A lookup adopted the catalog's attributes only for an inode without a draft. The inode now keeps its uncommitted edits of attributes, and repeats them on each entry that it reads, also after a rebase.

Test: `TestEachCallResolvesCurrentNames`, "attributes of a file with a draft". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: None.
