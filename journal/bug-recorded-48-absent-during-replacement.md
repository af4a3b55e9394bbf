# recorded-48: Clients and servers absent while all replicas are replaced need `catalogs` edited

Status: open

Recorded by the developers, which are models, and listed by a model that read the journal. Shown on real processes: a block server that was down while the only replica was replaced never rejoined.

Fixed for block servers, by [operations-15](bug-operations-15-restore-to-new-addresses.md).

What remains: a client that is suspended during the whole replacement. Nothing can call a client, and it knows no address that is still valid, so no fix was attempted.
Its calls fail, and lose nothing.

**Second look.** Block servers know the current members, so a client could ask one. That was not built: clients accept any server certificate from a
catalog address, and those of v0.1.0 have no kind, so one compromised block server could then present itself as the catalog during an outage.
