# health-1: While half of the block servers are down, a leader whose disk stalls is never replaced

Status: fixed

Found by the health tester, a model. Pings to servers that were down made every follower unfit. Now only errors that the leader
does not share count, and a leader whose write has taken 1 s also accepts an unfit follower.

`TestServersThatAreDownMakeNoReplicaUnfit` fails without the fix, and the tester's script passes. The case "servers are down" of
an existing test expected the unfit follower, and was corrected. No cost.
