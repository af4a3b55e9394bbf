# store-24: After failed elections, a healthy majority waits up to 10 s for the next one

Status: fixed

The lead, a model, saw seed 1305319 of ab063ef fail with "client-0 cannot commit after the last fault". Nothing was lost.

**Cause.** Each vote that yields no leader doubles a replica's election timeout, up to 256 to 480 ticks (5.1 to 9.6 s), so that voters with
slow disks can finish. Twice its own write latency is added, at most 2 s. A lost vote looks like a slow one, and no vote request is resent.
In the seed, nine elections failed under packet loss and delay. When the faults ended, the only two voters with the highest log had 166 and 356 ticks
left. The simulation's 30 minutes of settling were 120 ticks. With 30 more minutes, for diagnosis only, a leader was elected when the first timeout
expired, and the seed passed. The simulation is unchanged, so the seed still fails on ab063ef.

**Test.** A script failed five elections on real processes. In 13 of 13 runs, the next
took 2.5 to 4.7 s. After one failed election, it took under 0.3 s in 5 of 5.

**Attempt.** In `retryOperations`, a candidate with no active write resent its vote requests. On ab063ef with only that change, the script passed 3 of 3 runs,
and `internal/catalog/consensus/simulation` passed. So did the seed, which proves little, because the change alters its trace.
It is not included: it sends a term's vote request to a later process of a voter, which R14's fencing of held messages avoids, and no time
was left for a campaign or an independent test. It also leaves the voters' backoff if the candidate itself fails.

**Fix.** The candidate repeats its held vote requests every 200 ms, and only to the process for which Raft created them, so the fence applies. The restart of any peer cuts a running
backoff to under 0.8 s. The script then elected a leader after 0.8 s. `TestLostVoteIsRequestedAgainDuringTheBackoff` and `TestRestartOfAReplicaEndsTheBackoff` replace it.
The backoff still applies after a split vote, and to the voters of a candidate that stays down.
