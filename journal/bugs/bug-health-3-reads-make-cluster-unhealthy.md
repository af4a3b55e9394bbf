# health-3: Plain reads make the cluster unhealthy

Status: fixed

The health tester, a model, saw the critical `node_requests_failed` under concurrent downloads, none of which failed.

A get that is long or not cached first returns `rpc.ErrWouldBlock`, and the transport executes it again. The method monitor
counted that as an internal error. It now ignores it; counting it as a success would have hidden a server whose second executions
all fail. The metrics wrapper already ignored it.

`TestDeclinedInlineExecutionIsNeitherFailureNorSuccess` fails without the fix, and the tester's script passes. No cost.
