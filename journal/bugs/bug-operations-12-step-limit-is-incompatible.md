# operations-12: The upgrade refuses commits that v0.1.0's limits permit

Status: closed. The change is deliberate, and the changelog records it. Its script is in commit 0c21937.

Found by the operations tester, a model: 4,000 removals at depth 140 exceed the limit on steps. Lifting it at level 1 would let
one commit stop the catalog again, and level 2 has it in the log's format. So it stays, and is in the changelog's table of
incompatible changes.

`commit_within_earlier_limits_is_refused.sh` shows it.

**Second look,** without code. The leader cannot lower the count by proposing inode paths, because the charge is for the resolved path, and it cannot split an atomic commit.
