# recorded-48: Clients and servers absent while all replicas are replaced need `catalogs` edited

Status: fixed

Recorded by the developers, which are models, and listed by a model that read the journal. Shown on real processes: a block server that was down while the only replica was replaced never rejoined.

Fixed for block servers, by [operations-15](bug-operations-15-restore-to-new-addresses.md).

A client that was suspended during the whole replacement knew no valid address. While it finds no leader, it now asks up to four block servers from its last lease grant
for their catalog addresses. It tries only an address that two of them name, because v0.1.0's certificates do not tell a block server from a replica.

`TestClientFindsTheCatalogThatTwoBlockServersName` was seen to fail without the fix. The script passes. Cost: during an outage of the catalog, four requests for every
four polls of the membership. A client that has never had a lease knows no block server and, like a new one, needs a current replica in `catalogs`.

A new tester, a model, suspended two mounts and five Python clients during a replacement, with one block server stopped; all resumed but the client that had only
called `stat`, as documented.

**Second fix.** A client without recent block servers now asks the leader for the routes of four partitions, after its first poll of the membership and then
every 10 minutes. `TestClientWithoutALeaseFindsAReplacedCatalog` was seen to fail without it. On real processes, a Python client that had only called `stat`
resumed after the replacement. A client that is suspended before that poll, in its first 500 ms, is still a new one.

After this fix, a new tester, a model, suspended stat-only Python clients of an administrator and of a read-only user during a replacement,
and stopped one block server; both resumed.
