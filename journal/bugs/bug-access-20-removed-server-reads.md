# access-20: A removed block server's credentials still read the settings and the catalog's members

Status: fixed

The access tester, a model, ran `config get` and `catalog ls` with them.

**Cause.** Three methods allowed every kind of node.

**Fix.** They exclude removed servers, whose heartbeats still find the leader by redirection.

**Test.** `TestEveryMethodAgainstEveryRole`, with a stricter table, failed without the fix. The script passes.

**Cost.** A removed server that still runs does not follow the replacement of all catalog replicas.
