# clients-20: `resolve` denies a `clone_directory` that committed

Status: fixed

The tester of the command line and Python, a model, found it. The exception had transaction ID 0, because only the dead
bridge knew the real one.

The package begins a transaction first, and the bridge calls the added `Transaction.CommitDirectoryClone`. Rejecting ID
0 would have left the outcome unknown for good. A `resolve` during which the bridge dies raises `OutcomeUnknownError`.

`test_directory_clone_can_be_resolved` failed without the fix. The script passes. Cost: one more call to the bridge.
