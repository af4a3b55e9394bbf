# issuers-1: A removed replica's keys work before a node's first fetch, and an earlier CA key for ever

Status: open

Found by reasoning, by the author of [replica-issuers.md](../replica-issuers.md), a model. It is what remains of recorded-29.

A block server must answer the witness calls of a catalog that has no leader yet, so it cannot wait for the identities. Its witness record has the removed
names, but not the recorded certificates: refusing all of that issuer's would keep out a replica whose certificate it renewed, and stop a recovery after a power loss.
Saving the digests on each server, as the revocations are, would narrow it to old disks. A replica with an empty disk knows no removal at all.

Ending a CA key that a replica of v0.3.0 held needs a new CA, and so a new file for every user and node. Neither was attempted in code.
