# readiness-1: A block server's `/readyz` is 200 before it has its partitions

Status: fixed

An earlier tester, a model, left it as a lead, and the block store's developer, a model, confirmed it in a test.

**Cause.** The check examined only the replicas that the store had, and only once their goroutines had adopted the role of a member. So a server was ready just after
its first heartbeat, and while it could not join a partition.

**Fix.** Each store must have received the cluster map, and must have synced every partition that the map assigns to it.

**Test.** `TestServerIsNotReadyBeforeItHasJoinedItsPartitions` failed without the fix.

**Cost.** A server that receives a partition is not ready until it has listed that partition's peers.
