# scripts-12: after SIGTERM to the bridge, Python calls raise errors of the cluster instead of `BridgeError`, and readers fail

Status: open

Found by a tester, a model, on b44e182. Promises: PY11. Also on fd9302c. The cause comes from reading.

- Trigger: SIGTERM to the bridge alone. After SIGKILL, readers continue.
- Harm: until the process exits, reads raise `UnavailableError`, `stat` raises `NoQuorumError`, and opening a writer raises
  `InvalidArgumentError`, "file already closed".
- Cause: `Serve` (internal/bridge/server.go) closes only the control socket. The channels answer with a canceled context while
  `client.Close` releases the lease.

`test/bugs/testdata/scripts/terminated_bridge_fails_reader.sh` showed it in 3 of 3 runs, and its control passes.
No fix was attempted.
