# images-1: `status --timeout 1s` reports `no_leader` while a new leader commits

Status: fixed

Found by a tester, a model, who checked the fix of store-21. Promise: D4. It is a regression: fd9302c passed 3 of 3 runs.

- Trigger: a block server fails together with the leader, and `status` runs in the first 1.5 s of the next term, with a shorter timeout.
- Harm: it says that reads and commits are refused, although they work. With the default timeout, the status was right in 6 of 6 runs, after about 2 s.
- Cause: `WaitForServers` delays the leader's answer beyond the timeout, which `Connection.GetStatus` takes for the absence of a leader.

`test/bugs/testdata/images/short_timeout_reports_no_leader.sh` showed it in 3 of 3 runs, and its control passed in 3 of 3. The tester attempted no fix.

**Fix.** When the leader's status times out, the command already asks every replica for its own view. If one of them names itself as the leader and a majority agrees, the alert is now `status_timeout`, which
names that leader and claims no refusal. `TestLeaderThatAMajorityFollowsIsNotReportedAbsent` fails without it. Having the leader answer early was rejected: it would report every server that it has not heard yet as down.
