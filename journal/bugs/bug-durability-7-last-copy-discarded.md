# durability-7: One damaged row makes the only surviving replica discard the whole catalog

Status: fixed

Found by the durability tester, a model. The replica counted members, among them empty learners, as sources of a copy.

It now discards a damaged state only once the other current voters are a majority. If a command has failed on the row, it serves
nothing anyway, and one current voter suffices. The only voter keeps serving, as a single replica does.

`TestDamagedStateIsDiscardedOnlyIfOtherVotersHaveOne` fails without the fix, and the tester's script passes. The survivor's
snapshot still fails at the row, so only a restore gives that catalog its other replicas back.
