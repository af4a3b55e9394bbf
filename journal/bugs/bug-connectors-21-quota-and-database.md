# connectors-21: Reaching a quota discards SQLite's earlier committed transactions

Status: fixed

The connectors tester, a model, filled a quota in WAL mode with `synchronous=NORMAL`. The refused write failed the log's
whole draft. Refusing only the write for every program would publish the partial saves of those that then close or sync,
so that applies to a process with range locks.

The script still failed after that. The room for the log had been read at its open, before the other files grew. Within
256 KiB of a quota, the mount reads it at each growth. A commit can still be refused if other machines use the room
first.

`testQuotaOfDatabase` failed on the code without the fix, and passes with it. Its script passes. Cost: round trips for
the writes near a quota.
