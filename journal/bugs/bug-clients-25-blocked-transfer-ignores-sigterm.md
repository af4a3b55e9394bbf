# clients-25: `get PATH -` and `put FIFO` ignore SIGTERM while their pipe blocks

Status: fixed

The tester of the command line and Python, a model, found it. The signal cancelled a context, which blocking opens,
reads and writes do not watch.

All pipes and devices, also those of `patch`, are served by a goroutine that the command can abandon.

`TestSignalEndsATransferThroughAPipe` failed without the fix. The script passes. Cost: one more copy in memory for such
streams.
