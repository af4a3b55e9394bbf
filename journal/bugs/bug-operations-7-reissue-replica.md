# operations-7: A catalog replica whose disk is lost cannot be issued again

Status: fixed

Found by the operations tester, a model. The guide moves the only `node.toml` to the replica's disk, and `init catalog` always appended a member.
It now issues the configuration of an existing member again, without a data directory, so the replica recovers from the others.

`TestLostReplicaConfigurationIsIssuedAgain` was seen to fail with the fix reverted. The tester's script passes. No cost.
