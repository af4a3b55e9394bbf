# recorded-58: A slow leader stays with a saturated core, low bandwidth or tolerated delay

Status: open

Collected from the journal by a model.
Recorded in the project's journal. Not attempted. Those measurements look like load, which follows the leadership
([slow-leader.md](../slow-leader.md)), so acting on them would break O4. A leader that is too slow to commit now raises
`commits_stalled`.

**Partly fixed.** For 5 s after a leader had failed, its successor ignored its own disk. It now adds 100 ms to the margin instead. The script, which delayed each sync by 150 ms, passed 3 of 3 runs, and
`TestSuccessorOfAFailedLeaderTransfersOnlyForAVerySlowDisk` replaces it. The other cases have no script.
