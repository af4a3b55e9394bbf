# core-2: Two broken links of one server stop sweeps once a cycle has several shards

Status: fixed

The core tester, a model, cut one server from two others.

**Cause.** A replica needs every shard's result, and the workers at both ends of the links kept getting shards.

**Fix.** A worker that missed a server which others reach gets no shard for eight cycles, unless no other worker is available.

**Test.** `TestWorkerThatMissedAServerGetsNoShardOfTheNextCycle` failed without the fix. The script passes.

**Cost.** Under such a fault, one cycle in eight is swept late. Fewer workers mark for a while after a server was briefly
unreachable.
