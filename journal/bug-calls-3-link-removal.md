# calls-3: fsspec's recursive `put` and `copy` can remove a symlink without replacing it

Status: open

Found by the tester of the clients' fixes, a model. It is a regression from clients-2. A destination's link is removed by a commit of its own,
so a `put` that then fails leaves it deleted. Seen once: `copy("/d/x/*", "/d/", recursive=True)`, where the link `/d/x` leads to a directory
that has a directory `x`, removes the link, copies nothing and raises nothing. Time ran out.
