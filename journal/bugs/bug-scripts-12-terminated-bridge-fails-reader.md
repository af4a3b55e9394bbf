# scripts-12: after SIGTERM to the bridge, Python calls raise errors of the cluster instead of `BridgeError`, and readers fail

Status: fixed

Found by a tester, a model, on b44e182. Promises: PY11. Also on fd9302c. The cause comes from reading.

- Trigger: SIGTERM to the bridge alone. After SIGKILL, readers continue.
- Harm: until the process exits, reads raise `UnavailableError`, `stat` raises `NoQuorumError`, and opening a writer raises
  `InvalidArgumentError`, "file already closed".
- Cause: `Serve` (internal/bridge/server.go) closes only the control socket. The channels answer with a canceled context while
  `client.Close` releases the lease.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** During its shutdown, the bridge closes a channel instead of reporting an error on it.

**Test.** `test_reader_continues_after_sigterm_to_the_bridge` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, sent SIGTERM to the bridge between two reads of a 20 MiB file, and got the right bytes.
