# operations-17: With host names in the host list, nodes listen only on the loopback interface

Status: fixed

Found by the operations tester, a model. Debian and Ubuntu map a machine's own name to 127.0.1.1, and a node listened on what `address` resolved to.
Without `listen_address`, a name of 127.0.1.1 now means every interface. `localhost` and literal addresses are unchanged.

`TestNodeWithItsOwnHostNameListensOnEveryInterface` was seen to fail with the fix reverted. The tester's script passes.
Cost: a single-machine cluster that uses such a name becomes reachable from the network, unless it sets `listen_address`.
