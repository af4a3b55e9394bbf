# recorded-58: A slow leader stays with a saturated core, low bandwidth or tolerated delay

Status: open

Collected from the journal by a model.
Recorded in the project's journal. Not attempted. Those measurements look like load, which follows the leadership
([slow-leader.md](../slow-leader.md)), so acting on them would break O4. A leader that is too slow to commit now raises
`commits_stalled`.

`test/bugs/testdata/remaining/recorded-58_slow_successor_stays.sh` shows a tolerated delay: for 5 s after a leader has failed, its successor ignores
its own disk. Its control delays the disk after that time.
