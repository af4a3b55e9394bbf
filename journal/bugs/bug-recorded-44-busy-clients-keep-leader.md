# recorded-44: A leader that only a few busy clients reach never resigns

Status: fixed

Collected from the journal by a model.
Recorded in the project's journal and documents. Requests were compared with redirects, so busy clients outweighed the rest.
Replicas now also track client hosts. The leader resigns if more hosts have been redirected for 6 s without reaching it than have
reached it in the last minute. Clients behind one address count as one.

`TestLeaderThatOnlyABusyMinorityReachesResigns` fails without the fix. It was not run on real processes. Cost: map lookups for
each request.
