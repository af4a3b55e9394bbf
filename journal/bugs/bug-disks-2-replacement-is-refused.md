# disks-2: A replacement with the same name, an empty disk and a new address is refused

Status: fixed

Found by the tester of the stores' fixes, a model. It was a regression from [operations-1](bug-operations-1-reissued-name.md), whose refusal had
no end; with three servers, uploads stayed down. The leader now refuses only while some block has no copy on a running server.

`TestAnotherMachineTakesANameOnlyIfEveryBlockIsAvailable` was seen to fail both with the unconditional refusal and with none. Both scripts pass.
Cost: in a cluster whose `init` kept no record of names, a second machine can again take the name of one stopped server, whose blocks are then repaired.
