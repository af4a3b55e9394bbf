# mount-3: An append overwrites another mount's while a range lock is held

Status: fixed

The mount tester, a model, wrote a header under a range lock and appended a record while another mount appended. The
replay inferred "only appends" from clean handles, so it repeated the append of a mixed draft at its old offset.
`changeSet` records the appends, and `replayWrites` shifts them. If other writes have also extended the file and the
base has another size, it is a conflict.

`testAppendBesideLockedWrite` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
