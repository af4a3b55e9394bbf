# connectors-3: Through Samba, an open just after a listing reads an old version

Status: fixed

Found by the connectors tester, a model.

The listing cached the name, and Samba's `O_PATH` open sends no OPEN. [applications-1](bug-applications-1-directory-swap.md) ends that caching, and records the cost.

Test: `TestEachCallResolvesCurrentNames`, "chmod of a listed name", which also reaches a listed name without an OPEN. It fails on fd9302c's binary. The bug's script passes.
