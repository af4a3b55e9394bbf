# The consensus core in the main simulation

## Problem

The main simulation fed the catalog from a simulated log, so no test combined a catalog recovery with GC, repair and real
clients. A seed spans over 24 hours, which is more than 4 million ticks of 20 ms for each replica.

## Ticks

| Option | Ticks in 24 hours (calculated) | Result |
| --- | --- | --- |
| The real tick | 4,320,000 | Not tried |
| A fixed tick of 2 s | 43,200 | Not tried. An election would take 50 s, and outlast every request |
| 100 ms after a disturbance, growing by 4% a tick to 15 s | 5,760, and 128 for each disturbance | Chosen. An election takes about 4 s |

The core's safety does not depend on the length of a tick. One service does: the leader expects a follower to apply an entry
within 2 s before it hashes its state or GC's input. The simulated follower runs a read barrier first. States are compared
every 30 minutes instead of every minute.

## Oracle

An entry counts as committed when any replica first applies it. The operator runs `trust-disk` only if half of the disks or
witnesses were lost, so every other outage must end unattended. After `trust-disk` the models roll back to the retained
index. A rollback is at most 30 minutes, within `grace_period`, and crosses no change of term or membership.

## Seeds needed with a fix reverted

Each run began at seed 1, with the change applied by `go test -overlay`. Any commit may change what a seed does.

| Reverted | Failure | First seed |
| --- | --- | --- |
| Witnesses, for a disk with several members | Three originals, on two old disks and an empty one, split from a grown catalog | 5 |
| Witnesses, for a disk with one member | The old disk leads alone | 2 and 6 on two revisions. On a third, none of 27, of which only 2 had one founder and catalog faults |
| The intact majority and the witnessed index | Another entry at an index that was applied, 23 entries back | 3 |
| The protections of a restore in `trust-disk` | A file has the ID of a version with other content | 8 |

With catalog faults drawn from the common list, 21 seeds replaced disks 18 times. In their own series, 6 seeds did so 26 times.

## Bugs found

| Symptom | Cause | Test |
| --- | --- | --- |
| A commit request crashed a replica with an empty disk | An empty state reads as feature level 1, where a commit is first simulated locally. It had no root directory | `TestReplicaWithAnEmptyDiskRefusesACommit` |
| Two of five stores were full after an outage | With a timeout of 15 minutes and a silent catalog, uploads retried outdated routes, and left 6,859 batches in an hour | Not fixed by this change |

One failure was the simulation's own: it kept refusing a fifth of the leader's reads after the last fault. A catalog of one
replica has no follower to ask, so a client spent its retry budget. The refusals now end with the other faults.

## Cost

The oracle's inspections of stores took 20% of the time, and its frontier for each renewal 5%. It now lists a replica only if
acknowledged puts do not explain its counters, and reads the frontier only for a lease that may have expired.

On an 8-core VM at a load of 30 to 50, the simulated log took 14 core-seconds a seed (6 seeds). The real core took 7.9 (4
seeds without catalog disasters), and 13.7 with them and with other changes to the store (14 seeds, from 4.6 to 31).
Seeds differ too much for these samples to show a gain or a loss.

## Why the consensus simulation stays

- `TestRandomFaults` crashes between a vote and its write, tears log records, and injects `EIO`, `ENOSPC` and corruption.
  Here a log write is one step, and ticks are too long for the replacement of a slow leader to be timed.
- `TestRandomDisasters` runs `trust-disk` on any replica with any loss, erases every disk, and keeps two machines of one
  replica running. That found the era without voters. The file and block models cannot follow such a rollback.
- Its scripted schedules reach orders of messages that no random test does reliably.

## The first 470 seeds

On a 32-core VM, 468 of seeds 101 to 580 passed at about 14 core-seconds each. Eight were cut off by the end of the run.

- **Seed 285, "purged before its retention ends", was the oracle's mistake.** A directory was restored, and `trust-disk` then lost
  that entry, so the directory was in the trash again with its first deletion time. The oracle kept the retention that the lost
  restore had begun. It now undoes that with the entry.
- **Seeds 195 and 248 ran for over 120 s.** In 195, clients repeated a put 18,000 times.
- **Seed 305 had no leader an hour after the last fault was due to end,** and passed with the same binary on another machine.
  - Wrong guesses: map order (it only reorders the oracle's event lines; the traces were equal), `GOMAXPROCS`, and FMA in `math.Pow`.
    Of 9 seeds with catalog faults, 3 differed between the machines, and 9 runs of one seed on one machine were equal.
  - The cause was `os.Hostname` in `OpenLease`. The name's length changes the size of the Raft log. With the other machine's name in a
    UTS namespace, the seed failed in the same way. Sessions now take the name as an option.
  - The failure was the simulated operator's. A machine was replaced while it was no member, and the spare then became one of two
    voters. When the original returned, half of the voters had an old disk, so the catalog rightly waited for `trust-disk`. The fault had
    judged only at its start whether that might be needed. It now judges again when the original returns.
- **Seed 202303 of a later campaign had a `Resolve` that did not return.** The catalog had dropped the result and said so, but with the code of any unknown
  outcome. The client repeated the request for its whole timeout of 15 minutes, about three log entries a second. That answer is now final.

## Campaigns after slices, forwarding and relays

Both ran on one 32-core VM, at about 300 seeds a minute, and were stopped before 10,000. More machines would only have been faster.

| commit | first seed | passed | not passed |
| --- | --- | --- | --- |
| 2362a8e | 200001 | 5,412 | 200608 and 204129 (over 200 s); 202303 and 204448 (a call that did not return); 202032 (a removed server blocks finalizing) |
| 626d8f8 | 300001 | 6,674 | 302652 (over 200 s), and the five below |

- **305908 was a false report of data loss.** Two members had failed an fsync, with intact copies, and had no replacements yet. The
  third had a damaged copy, so every replica of the route denied the block. A replacement answers "unavailable" until the leader
  confirms a loss, but a vacancy answers nothing. A download now reports a loss only if its route has three members.
  - The first fix kept offline stores in the map as former members. Its test passed on the old code, which revealed the replacements'
    answer and that only vacancies were uncovered. That fix was dropped for the three lines in the client.
  - The cost: a real loss reads as "unavailable" for as long as the vacancy cannot be filled. Clients of v0.1.0 still report it falsely.
- **302652 and 204129: a removed replica with an old disk restarted Raft every 8 ms,** and polled every witness each time. Another removed
  replica answered its polls with an earlier membership, which listed it with a later Raft ID. Recovery used the newest membership,
  which did not list it, and kept the old ID. It now ignores a membership from before its removal. The simulation fails a process that
  sends 60,000 requests in a minute, so such a loop gets a message instead of a timeout.
- **300037, 302350, 304218 and 305032:** half of the block servers that the trusted disk listed had been destroyed, so `trust-disk` was right to
  ask for `--force`. The simulated operator now passes it if every other server runs and no network fault is active.
- **204448 and 200608** pass on 2362a8e with 9d6a431, in 6 and 8 s. That commit moves their schedules, so the evidence is weaker. In 200608,
  members had not yet learned a new generation, and one client made 25,000 put requests a minute, of which each try left two copies.
