# clients-17: After a fork and a crash of the bridge, a call blocks until the child exits

Status: fixed

The tester of the command line and Python, a model, found it. A fork during the creation of a channel inherited the
bridge's end of it.

The lock that a fork takes is held until that end is closed.

`test_fork_waits_until_a_new_channel_is_sent` failed without the fix. The script passes. There is no cost.
