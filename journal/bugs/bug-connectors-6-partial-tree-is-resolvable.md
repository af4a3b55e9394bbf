# connectors-6: `put -r` exits 6 for a partial tree, which `resolve` then misreports

Status: fixed

The tester of the connectors, a model, found it. The unknown outcome of one batch was reported as that of the command.

The command exits 1, and says to run it again.

`TestUnknownOutcomeOfOneBatchIsNotThatOfTheTree` failed without the fix. The script passes. There is no cost.
