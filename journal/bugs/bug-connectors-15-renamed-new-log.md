# connectors-15: A new log that is renamed over the previous one commits no appends

Status: fixed

Found by the connectors tester, a model.

A new file that replaces another waits for its `close`. A file with only appends is complete at any time, so its rename now commits it first.

Test: `TestSavesByRename`, "a renamed new log commits its appends". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
