# promises-8: one workstation stays cut off from the leader

Status: fixed

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks O5, O6 and D8. A command failed after a timeout of 40 s, under a healthy status with no alert about the link.
While the other two workstations were idle, the command succeeded.

**Cause.** The leader resigns only if the redirects outnumber its requests, or most hosts are cut off (`leader_link.go`), and the
followers only redirect the client.

v0.2.0 failed three of three runs of the script. Under a lighter load, its leader resigned in one run, and this one did not. The tester attempted no fix.

A fixer, a model, read it and found no small fix. Followers would have to forward requests with their user's identity. A leader that resigned for one host
would let any one workstation force elections.

**Fix.** Proxies brought that identity. A client that cannot connect to a leader which followers keep naming now sends its file operations through one of them (`CallLeader`). They count as redirects, so a leader that most
clients cannot reach still resigns. The tester's script passed 2 of 2 runs, and `TestFollowerForwardsCommitsOnlyWhileTheLeaderIsUnreachable` and `TestReplicaForwardsOnlyWhatAProxyMayAndAsItsCaller` replace it.
That workstation still cannot run administrative commands, and the fix needs feature level 3 and replicas whose certificates state their kind.
