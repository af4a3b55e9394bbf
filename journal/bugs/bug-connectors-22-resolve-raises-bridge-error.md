# connectors-22: Python's `resolve` raises `BridgeError` for a commit that took effect

Status: fixed

The tester of the connectors, a model, found it. That class means that nothing was committed.

`resolve` converts it to `OutcomeUnknownError`.

`test_directory_clone_can_be_resolved` failed without the fix. The script passes. There is no cost.
