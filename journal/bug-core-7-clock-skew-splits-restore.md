# core-7: Clock skew makes `restore -r` restore part of a removal

Status: open

The tester of the core, a model, found it. The pause between two removals was measured with the wall clocks of two
leaders.

If the removals' epochs contradict their wall times, the epochs decide. What remains: a step of under two epochs cannot
be told from a pause if an epoch also ends between the removals, and one of over a minute, which raises `clock_skew`, is
taken for an outage. A first attempt without that bound failed `TestRestoreUndoesRemovalEntryByEntry`. An exact fix
needs a monotonic time in the trash row, and so a feature level.

`TestEpochsOverruleAClockStepBetweenRemovals` failed without the fix. The script passes. There is no cost.
