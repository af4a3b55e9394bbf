# recovery-7: Removed block servers stay witnesses, so the catalog does not start after a power loss

Status: fixed

Found by the recovery tester, a model. Consensus saw every server that had a store. It no longer sees removed ones, so the leader
drops them one at a time. The survey of a restore still asks them.

`TestRemovedServerThatStillRunsIsNoWitness` fails without the fix, and the tester's script passes. No cost.
