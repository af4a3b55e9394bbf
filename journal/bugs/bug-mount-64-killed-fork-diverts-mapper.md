# mount-64: The kill of an ancestor's fork sends a mapper's output to a recovery name

Status: open

A developer, a model, found this remainder of runs-4. It breaks M4, and loses nothing.

**Cause.** A writeback names no process. Once the known mapper has ended, the mount takes a newer, dying fork of one of its ancestors for a child that had inherited
the mapping. No further fix was attempted: time ran out.

**Test.** `test/bugs/testdata/remaining/mount-64_killed_fork_diverts_mapper.sh`
