# connectors-13: Workstations on two gateways hold one exclusive byte-range lock

Status: open

The connectors tester, a model, locked exclusively through read-only handles. `fcntl` permits only a shared lock on such
a descriptor, so the mount cannot receive an exclusive request. We see no fix in the mount, and made no attempt.
docs/mount.md states the limit.
