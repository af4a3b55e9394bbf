# Following the catalog's membership

## Problem

Clients and block servers knew their configured replicas and the last leader. Once all three had been replaced, one restart of
the leader cut off everything.

| option | result |
| --- | --- |
| Members in lease grants and heartbeat replies | Rejected: an idle client renews every 5 minutes, and a script replaces three replicas in seconds. Two mechanisms, and neither works with a v0.1.0 leader |
| Ask for the members after a failure | Rejected: by then no known replica may be left |
| Poll `ListCatalogReplicas` | Chosen: one loop for every process, and v0.1.0 answers it |

A client polls every 0.5 s plus 3 ms per client, which is about 330 polls a second from 10,000 clients. A block server polls twice
a second: a test replaced all three replicas in about 2 s, so the first version, one replica each second, had no margin.
The answer comes from memory. The cost at full size is not measured. Only the leader's list is adopted, because a removed
replica keeps an old one. A process that is stopped or cut off during the whole replacement still needs a new `catalogs`.

Block servers save the list beside each store, not in `node.toml`, which belongs to the operator.

Since feature level 3 the members are [pushed](forwarding-through-proxies.md#pushes), and the poll remains only as the fallback.
