# durability-5: One failed `stat` deletes the state that is kept in `divergent`

Status: fixed

Found by the durability tester, a model. Every error but `ENOENT` counted as a move in progress. It is now returned. A failed
`stat` also no longer hides `catalog_state_replaced`.

`TestFailedStatKeepsTheQuarantinedState` fails without the fix, and the tester's script passes. A first version of the test used a
symlink loop, and passed without the fix, because the rename failed too. No cost.
