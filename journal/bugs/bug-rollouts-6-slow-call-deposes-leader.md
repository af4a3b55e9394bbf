# rollouts-6: a slow `upgrade status` or `clone -r` deposes a healthy leader

Status: fixed

Found by a tester, a model, who read the leader's checks of its links. It breaks O4 and D4, and is what remains of health-4.
On a cluster without other clients, with one block server paused, `upgrade status` made the leader resign, with three and with five
replicas. `status` then told the operator to check its firewalls. Without the command, the leader stayed.
In one run without any fault, `clone -r` of 128,000 files raised the same alert.
After two such resignations, `catalog remove` of the third replica, the leader, exited 5 after 30 s on a healthy cluster.

**Cause**, from reading. A waiting client keeps asking the followers who leads. `ClientCounters.WrapHandler` in
`internal/catalog/nodecheck/leader_link.go` offsets those redirects only for a pending request of `IsEssential`, which lists neither
`GetUpgradeStatus`, `FinalizeUpgrade` nor `CloneDirectory`. A replica that has resigned is no target of a transfer for up to 10 minutes.

v0.2.0 has it too. The tester attempted no fix.

**Fix.** Every request of a user counts while it is pending. `TestProbesDuringASlowAdministrativeRequestDeposeNoLeader` was seen to fail without that,
and the tester's script passes. Cost: a client that waits for a lock now also counts as evidence that clients reach the leader.

A new tester, a model, saw an unreachable leader resign after 10 and 20 s beside a waiting lock (v0.2.0: 6 s), and found the regression elections-2.
