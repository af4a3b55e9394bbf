# recorded-89: The simulation omits the transport, access control, quotas, backups and hung writes

Status: open

Collected from the journal by a model: The simulation omits transport, access, quotas, backups, hung writes, Raft message sizes, duplicated failed requests, Pebble's background faults, abandoned cycles, and long or cross-term rollbacks. docs/testing.md:79, simulation.md:18,180, independent-check.md:148.

No fix was attempted: time ran out.
