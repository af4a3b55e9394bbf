# connectors-13: Workstations on two gateways hold one exclusive byte-range lock

Status: open

The connectors tester, a model, locked exclusively through read-only handles. `fcntl` permits only a shared lock on such
a descriptor, so the mount cannot receive an exclusive request.

We tried to treat shared requests as exclusive. The script then passed, but of two workstations that requested shared locks, one was refused.
The mount receives the same request in both cases, so no fix in it is possible.
docs/mount.md states the limit.
