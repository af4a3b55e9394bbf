# health-2: A leader that is cut from some block servers stays, and all uploads fail

Status: fixed

Found by the health tester, a model. Nobody pinged the servers that the leader did not hear.

Every 2 s the replicas now ping three of them, in a loop of their own, so that the timeouts do not slow the other checks. If a
follower does better twice, they ping all servers, and the leader resigns for one that reaches more. Comparing only the silent
servers would let two different cuts alternate the leaders.

`TestLeaderResignsOnlyForAFollowerThatReachesMoreServers` fails without the fix, and the tester's script passes. Cost: those
pings, only while a server is silent.
