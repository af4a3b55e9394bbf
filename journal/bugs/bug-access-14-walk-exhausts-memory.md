# access-14: One `du --exclusive` of a user exhausts a catalog replica's memory

Status: fixed

Found by the access tester, a model. The walk held every deleted entry of a path with its decoded attributes, about 3 MB each.
Walks and listings of deleted entries now drop the attributes as they decode. Memory still grows with the number of deleted
entries of one path, by the size of a plain entry.

`TestWalkHoldsNoAttributesOfDeletedDirectories` fails without the fix, and the tester's script passes. No cost.
