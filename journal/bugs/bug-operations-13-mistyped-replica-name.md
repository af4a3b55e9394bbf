# operations-13: After `catalog add` with a mistyped name, `status` says to start or remove working nodes

Status: fixed

Found by the operations tester, a model. The replica's copies were refused, each began a new round, and the status named that
round's outstanding replies.

`catalog add` now asks a running replica for its name and address, and refuses others. For one that starts later, and for any
other failed copy, the alert has the copy's error.

`TestOperatorReplacesTheLeaderWithANewReplica` fails without the refusal, and the script passes. Cost: `catalog add` waits up to 1
s for a replica that does not run.
