# operations-2: A block server that advertises another's address is healthy, and stops every drain

Status: fixed

Found by the operations tester, a model. The leader's probe does not check who answers, so the other server answered for both.

Refusing the second registration was rejected: after a restart, the rightful owner would be the second. Two running servers with one address
raise a critical `block_server_unreachable`. Two different host names of one machine are not compared.

`TestServersWithOneAddressRaiseACriticalAlert` was seen to fail with the fix reverted. The tester's script passes. No cost.
