# Proxies in the fault tests

A proxy adds a place where a commit's answer can be lost (R7), a cache, and a path for liveness. All three fault tests now have proxies, and keep runs without them.

| decision | reason |
| --- | --- |
| The oracle ignores a request at a proxy, and sees it at the node that executes it, under its origin | Its verdicts then need no knowledge of the proxy's own methods |
| One fault kills a proxy just after the catalog has executed a write from it | A random time almost never falls between execution and answer |
| A third of the seeds cut each window to one credit | Four clients never fill a window of thousands, so no queue, shed or merged lookup would occur |
| Without proxies, only a quarter of the clients follow the membership | At feature level 2 they poll twice a second. That was 540,000 of one seed's 640,000 requests |

## Faults of the tests themselves

- **The first 12 seeds passed with no proxy registered:** the catalog had refused their addresses, which had no port. The event counts showed it, with 4 forwarded
  commits where there are now about 1,500. A refused registration now fails the seed.
- The simulated replicas lacked `ListCatalogReplicas`, so clients seemed unable to leave isolated proxies.
- A simulated context had no `Deadline`, from which a proxy computes when to refuse.
- Seed 1025 lost all answers to `Lookup`, which no node can detect. The oracle's probe is exempt from such rules, but its proxy's hop was not. It now is, for that one rule.
- The history checker reported 1,431 violations in three minutes. Of the 8 that it printed, 5 were refusals by `retained_quota_factor`, which its model lacks.
  With that limit out of reach, the same run had none in 63,000 events. So no history checks that limit.
- Three planted mistakes all seemed caught by seed 3. That seed failed without them: a simulated kill unwound through `flow.Queue`'s wait, whose deferred `Unlock` then had no lock.

## Found in the product

| fault | effect | status |
| --- | --- | --- |
| One proxy permanently loses packets over 1,500 bytes | Its small probes passed, so its clients kept it, and failed for as long as 15 minutes | fixed |
| One proxy answers `Lookup` with an internal error | Its clients failed, although the same fault of a follower is worked around | fixed |
| Two sources of the membership disagree, and each sends the watcher to the other (seeds 15 and 65) | Each answer reset the count of failures, so a watcher looped at the speed of a round trip: 60,000 requests in a minute. The simulation's values are stale for minutes, and production's for about a second | paced to 20 changes a second; both seeds pass |

## Planted mistakes

| mistake | result |
| --- | --- |
| A client takes a proxy's silence for a refusal | caught by seed 12: a refused transaction committed |
| A proxy forgets that a try was unanswered | not caught in 30 seeds: the client resends and learns the outcome. With a new fault, in which the catalog loses its answer and then stays down, seeds 16 and 26 of the first 50 caught it |
| A lookup joins one that is in flight | **not caught** in 20 seeds with small windows. Only one user's lookups merge, and each simulated client is its own user. `TestOnlyOneUsersUnsentLookupsMerge` is the test of that rule |

## Runs

All were on a shared 32-core VM, on builds that were changing, so they are a start and no campaign.

| run | size | failures |
| --- | --- | --- |
| the seeded simulation, on the last build | 114 seeds | seeds 15 and 65, above |
| on five earlier builds | about 260 runs | seed 1025, and the `Unlock` above |
| `faults run`, seed 41 | 31 faults, 106,000 events | none |
| `test/history` | 3 minutes, 63,000 events | none |
| `test/mounthistory` | 1 minute, 11,000 events | none |
