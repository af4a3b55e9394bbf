# recorded-1: While a node runs v0.1.0, old disks, a replaced machine or a disk lost during `catalog remove` lose commits

Status: closed. It needs feature level 1, at which v0.4.0 does not run. Its script is in commit 0c21937.

Collected from the journal by a model.
Recorded in the project's journal and documents. A new leader now refuses `catalog add` and `catalog remove` while a running
replica, or half of the block servers, run v0.1.0. `TestBlockServersOfThePreviousReleaseBlockOnlyMembershipChanges` and
`TestReplicaThatSendsNoGenerationsIsAdmittedBeforeFinalizing` fail without that. Two other tests now set up their membership with
newer block servers.

What remains is decided by v0.1.0 alone: changes under its leader, and a majority of its processes on old disks or a replaced
machine. No new node takes part, so none can refuse. Making a spare wait until every replica is upgraded would break C12 and U2.
Cost: upgrade before changing the membership.

`recorded-1_first_release_serves_old_disks.sh` shows the loss on a cluster whose every node runs v0.1.0. No code of this release runs
in it, so no fix is possible here: the remedy is the upgrade.
