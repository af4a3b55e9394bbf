# backups-6: A block server's address in `catalogs` fails every command

Status: fixed

Found by a tester, a model. It shows on fd9302c too. It breaks C19: a client needs only one current replica in `catalogs`.

A user's `catalogs` listed a block server before a current replica, as a mistyped port or a reused address would. `get`, `put`,
`status` and `catalog backup` exited 1 with "this node has no method", and the advice to use another release. If nothing listens at
that address, the client finds the replica.

**Cause**, from reading. The catalog client takes the block server's `UnsupportedVersion` for the catalog's answer, and tries no
other address.

**Test.** `test/bugs/testdata/backups/block_server_in_catalogs_fails_client.sh`.

**Fix.** After such a refusal the client asks that node for `GetSettings`, which every release of the catalog has. A node that lacks it is treated
like one that refuses the handshake: it is skipped, and is the answer only if most addresses are such and none is left. Cost: one request after a refused read.

`TestAddressOfAnotherKindOfNodeIsSkipped` was seen to fail before the fix. The script passes.

A new tester, a model, ran 19 commands with two block servers before each of three replicas, and all 57 passed; with
that replica stopped, a command fails at once and names `catalogs`.
