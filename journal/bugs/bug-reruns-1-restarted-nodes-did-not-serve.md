# reruns-1: Restarted nodes of four development clusters did not serve

Status: fixed

The 215 scripts of earlier bugs ran on df39778c, eight at a time on a shared 32-core VM at load averages of 40 to 270. 198 passed, and 13 need a cluster of v0.1.0, at whose feature level this release does not run. The other four:

| script | failure | repeated | on dc684ffe, once |
| --- | --- | --- | --- |
| `full_file_system_stays_full` | Not healthy a minute after its block servers had restarted | That setup was healthy 16 of 16 times; the rest of the script was not repeated | passes |
| `random_restores` | A restored catalog did not serve in 90 s, with one of seven block servers stopped | 4 of 4 pass, as do 6 of 6 restores beside a stopped server | fails: a round does not converge |
| `each_replica_after_power_cut` | `dev start` could not create the data directory | Once unhealthy after a restart, and once a restarted server's blocks were unreadable for 6 s. In a network namespace of its own, 2 of 2 runs of 3 rounds pass | fails in the same way |
| `random_store_faults` | `dev ls` failed after a power cut | Failed again; passes in a mount namespace of its own | fails in the same way |

**The failures of `dev start` and `dev ls`** fit a file system that was still shut down. In the case that was checked, the kernel's log has no unmount and no new mount after the shutdown, as if another mount namespace had kept a copy.

**The four restarts without service are unexplained,** because the scripts delete the nodes' logs. The guess is a port: nothing reserves those of a stopped node once `dev up` has exited, dozens of other clusters were allocating
from the same 6,384, and `dev start` succeeds even if the node then fails to bind. No run has confirmed that. Repeat the scripts with a network namespace each, and keep the logs.

## Fix

The UDP socket that reserved a port ended with `dev up`. So a stopped node of such a cluster, as in the Python tests and in every script, had no protection. If its port was
allocated again, whichever of the two nodes started later could not bind. That also fits the test clusters that found a port in use although they had reserved it.

Starting a node now leaves a symlink for each of its addresses in `/dev/shm/cowstore-ports-UID`, which points to `dev.toml`. An address is taken while that file lists it. `dev start` and
`dev up` fail if another process listens on a node's port. `TestStoppedNodeOwnsItsPortsUntilItsClusterIsDeleted` and `TestNodeIsNotStartedOnAPortInUse` cover the two parts.

| rejected | why |
| --- | --- |
| A random loopback address for each cluster | It needs no reservation at all, but existing scripts connect to `127.0.0.1` and a node's port |
| Nodes inherit each other's reservations | Nobody holds them after a power cut of the whole cluster, which is what two of the scripts do |
| Releasing the ports at `dev down` | Tests start the cluster again |

Clusters of different users still protect only their running nodes. The original four failures left no logs, so the port remains a guess for them.

With the fix, the four scripts passed once each, two at a time at load averages of 65 to 95.
