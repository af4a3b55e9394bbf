# connectors-4: Through Samba, a save just after a listing overwrites the file that was renamed away

Status: fixed

Found by the connectors tester, a model.

Samba's `O_PATH` open used the name that the listing had cached. [applications-1](bug-applications-1-directory-swap.md) ends that caching.

Test: `TestEachCallResolvesCurrentNames`, "chmod of a listed name", which also reaches a listed name without an OPEN. It fails without the fix and passes with it. The bug's script passes.

Cost: that of applications-1.
