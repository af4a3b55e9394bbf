# history-6: `resolve` exits 5 for a commit that took effect

Status: fixed

The tester of histories, a model, found it. The refusal to resolve another user's transaction had the exit code of an
aborted commit.

It exits 6, and names `--config`. Python raises `OutcomeUnknownError`.

`TestCommandsOfSeveralUsers` failed without the fix. The script passes. There is no cost.
