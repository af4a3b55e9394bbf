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

**Narrowed.** The delays are log-uniform, so 29% of the checks time out, and three in a row are rare. Three separate timeouts among a node's last 32 checks now raise the warning `node_link_unstable`
(`TestOnlySeparateTimeoutsMakeALinkUnstable`). By that probability it takes about 15 checks: under two minutes in a small cluster, and a quarter of an hour among 1,200 servers.

The script still fails, because it requires an unhealthy cluster within 30 s. That time has four checks of a block server, which all pass in a quarter of the runs. Only more checks would help, and the leader's link is
what limits a large cluster. Making the alert critical would let an overload make the cluster unhealthy for minutes afterwards.
