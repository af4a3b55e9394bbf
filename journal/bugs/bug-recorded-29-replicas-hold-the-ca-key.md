# recorded-29: Catalog replicas hold the CA key, even after their removal

Status: fixed

Collected from the journal by a model.
Recorded in the project's journal and documents. Not attempted. Whoever has the key can issue any identity, so refusing a removed
replica's own certificate in consensus calls would gain nothing. A fix needs a signing key for each replica that can be revoked,
and the rotation of existing clusters' CA, which is a new feature. [node-authority.md](../node-authority.md) explains why removed
servers keep their heartbeats.

**Fix, at level 3.** [replica-issuers.md](../replica-issuers.md) has the options, and what a removed replica's file can still do.
`TestRemovalRevokesEveryKeyOfACatalogReplica` covers it.
