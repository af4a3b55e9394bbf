# promises-9: the backlog of an outage waits on an idle cluster

Status: fixed

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks O11. Beside 100 idle clients, 10 s after the outage, 43 and 62 of 100 edits of one client still waited in two runs, while 20 later ones had committed.

**Cause.** This is the cost of the fix of load-1. The gap in `takeRetry` is up to 200 times the recent latency, also if that is the usual one.

v0.2.0, with its library, passes the script. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/outage_backlog_waits_on_idle_cluster.sh`

**Fix**, by the block store's developer, a model. Lookups count as samples of the latency. The gap halves for every four consecutive samples within 20 ms of the usual, and
returns to its full length at any other. `TestBacklogDrainsQuicklyAtTheUsualLatency` failed without the halving, and the script passed and was removed.
The first operations still wait their gaps, behind later ones, as the library's guide says.

A new tester, a model, saw the script pass beside 100 and beside 500 idle clients.
