# durability-8: A divergent replica crashes in every replay of its log

Status: fixed

Found by the durability tester, a model. A purge dereferenced a row that only this replica lacked.

A runtime error in a command now counts as damage if another voter reports, within 5 s, that it has applied that entry. Otherwise
it is still a panic: treating every panic as damage would let one defect erase all replicas.

`TestPanicIsADivergenceOnlyIfAnotherVoterAppliedTheEntry` fails without the fix, and the tester's script passes. Cost: such a
crash comes 5 s later.
