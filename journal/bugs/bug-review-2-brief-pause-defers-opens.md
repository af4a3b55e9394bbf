# review-2: A pause of 1 s delays a new client's `Open` calls by up to 52 s

Status: fixed

Found by a tester, a model, who reviewed the deferral at a cold start. It is a regression of 91d0748. A new client
opened a file 20 times a second, and the block servers were paused for 1 s during its first upload. The slowest `Open`
took 0.2 s beside 10 idle clients, 13 s beside 100, 38 and 39 s beside 300, and 52 s beside 500, beyond the 30 s of O15.
The median was under 3 ms, and no call failed. Before that commit, the slowest took 0.1 s beside 300. The changelog
allows a wait of 5 minutes, but this cluster was idle.

**Cause**, from reading. The pause makes the client's handshakes slow, so about 32 operations are deferred. `takeRetry`
releases one for each gap, which is up to 4 ms for each client. Only block requests lower the latency that bounds the
gap, and fast lookups do not.

**Test.** `test/bugs/testdata/review/brief_pause_defers_opens.sh`.

**Fix.** That of [promises-9](bug-promises-9-outage-backlog-waits-on-idle-cluster.md), with its test. The script passed and was removed: the slowest `Open` took 2.3 s.

A new tester, a model, repeated the case beside 500 idle clients, and the slowest `Open` took 2.6 s.
