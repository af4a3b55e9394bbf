# api-3: A large `Merge` starves beside merges that name the file by an inode path

Status: open

Found by a tester, a model, on d2eca42. The cause comes from reading. No fix was attempted, because time ran out.

- Script: `merge_starves_beside_inode_path.sh`. Promises: GO9, B12. Also on fd9302c. A variant of load-2 and of the fixed part of recorded-50.
- Harm: a merge of 2,000 blocks has no result after 30 s and about 6,000-8,000 other commits. With one form of the path it takes 0.3 s. One of 700 blocks took up to 19.5 s.
- Cause: the combiner has a queue for each text of the path (combiner/service.go), and all take turns as `writer{user, 0}`. `acquireTurn` therefore gives the second queue the ticket that `HoldTurn` took for the first, and the second releases it.
