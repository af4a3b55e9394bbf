# operations-15: After a restore onto new addresses, no running block server finds the catalog

Status: fixed

Found by the operations tester, a model. A server learned the members only from a replica that it already knew. Yet the leader, and a restore,
send each new membership to the block servers as witnesses. A server now adds those addresses to the ones that it tries.

`TestBlockServerFindsACatalogThatWasReplacedInItsAbsence` was seen to fail with the fix reverted. The tester's script passes. No cost.
