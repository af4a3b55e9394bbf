# operations-1: A reissued name displaces a block server at its next restart

Status: fixed

Found by the operations tester, a model. A second host list numbered its servers from b1 again. When the first servers restarted, the
empty ones took their names, and every store was declared lost. `init` dropped its earlier record of a name without comparing it,
and the catalog compared addresses only while the owner was up.

`init` refuses a block server's name for another address. Clusters from v0.1.0 have no such record, so the leader also refuses a
registration that has a new address and none of the registered stores, while blocks are unavailable ([disks-2](bug-disks-2-replacement-is-refused.md)). While the owner runs, that refusal
shows only in the newcomer's log and `/readyz`.

`TestNameIsIssuedAgainOnlyForItsOwnAddress` and `TestAnotherMachineTakesANameOnlyIfEveryBlockIsAvailable` were seen to fail with the fix
reverted. The tester's script passes. Cost: `init` needs a new name for a replacement at a new address.
