# clients-19: The Python lock pattern reports a commit that takes effect as refused

Status: fixed

The tester of the command line and Python, a model, found it. The exception of the failed unlock replaced the commit's
outcome.

A release raises no `Error`, because the client completes it in the background.

`test_failed_unlock_does_not_replace_the_outcome` failed without the fix. The script passes. There is no cost.
