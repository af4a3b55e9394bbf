# recorded-90: The simulation requires no alert for some network faults

Status: open

Collected from the journal by a model: The simulation probes no health under network rules, and requires no alert for slow, flapping or method-failing nodes. D3, O6; test/simulation/health_test.go:58.

The lead, a model, made the probe run under every network rule. Its own packets are exempt, because the status cannot know of a fault of one client's link.
Seeds 1100001 to 1100400 passed. `TestStatusFollowsAFault` now also requires an alert for a flapping node, and for a failing `PutBlocks` or `Commit`.

**What remains.** Requiring an alert for every fault failed in these cases, so they are not required:

| fault | result |
| --- | --- |
| A node delays each request by up to 2 minutes | No alert within 30 s. No client failed |
| A follower or block server that clients cannot reach, or that fails another method | No alert in some or all seeds. The probes probably do not call it; `faults permanent` requires these alerts under load |
| A leader that the only client cannot reach, while another host polls `status` each second | The client fails: promises-8 |

`test/bugs/testdata/remaining/recorded-90_slow_node_raises_no_alert.sh` shows the first case. No fix was attempted.
