# recovery-8: The earlier catalog acknowledges commits after a restore

Status: open

Found by the recovery tester, a model. A leader asked the witnesses only after it had begun to serve.

A process that starts without a recovery now asks them before it campaigns. It waits up to 20 s for a majority, but not for those
that refuse the connection. `TestRestartedMajorityOfAnEarlierEraAsksTheWitnessesFirst` fails without the fix, and the tester's
script passes.

What remains: if no witness of the restore runs or answers when the old processes start, they serve until one does. Those
processes cannot tell that from the case of C10, in which they must serve without block servers, so no fix keeps both promises.

Cost: a catalog whose processes all restart while most witnesses are silent serves 20 s later.

Two more ways were considered. Waiting for a witness without a timeout prevents the loss, and stops a catalog whose block servers are
powered off (C10). A restored leader could call the earlier addresses, but the partition that hides the witnesses can hide it too.
The script now moves the markers instead of copying them, because a copied marker no longer counts (recorded-7).
