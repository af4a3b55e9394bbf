# recorded-68: With 10,000 clients, a paused follower and a killed leader failed calls

Status: open

Collected from the journal by a model: A follower paused for 5 s caused 3,526 failures; a leader kill failed 3% of calls (fix untested at scale). O3, C5; many-clients.md:43,75.

A fixer, a model, did not reproduce it on 8 cores. 2,000 clients of `bench catalog` offered 7,700 calls/s, a follower was paused for 5 s,
and the leader was killed 10 s later. In that one run no call failed, and the rate held. It had the fix of recorded-42.
10,000 clients and `studio` were not tried.
