# Witnesses and generations

R14 polled the members that a possibly stale disk listed, counted empty disks, and believed a replaced machine's marker.
A grown catalog split, one old disk led alone, and a replica that was behind rolled the catalog back and reused IDs.
[consensus.md](../docs/internals/consensus.md) has the rule that replaced it.

## Choices

- **At most 15 witnesses.** Listing 600 servers would take 600 entries, and by estimate 18 KB in each poll reply.
- **The catalog calls the witnesses,** instead of using heartbeat replies, so one method serves the leader, recovery and
  restore. A delayed call could refill an erased witness, so it names a process that the leader knew before its barrier.
- **Two slots overwritten in place.** A rename needs free space, so a full disk could not have stored a generation.
- **`trust-disk` stores its era on the witnesses first,** and then changes the state in one batch, so it can be repeated
  after a crash. It begins an era at feature level 1 too, because the result has the formats of a restore.

## Seeds that `TestRandomDisasters` needs with a fix reverted

| reverted | failure | first seed |
| --- | --- | --- |
| witnesses and the intact majority | three original replicas split from five | 870; 5,008 when starting at 5,001 |
| witnesses | the old disk of a former only replica leads alone | 33 |
| the intact majority and the witnessed index | rollback to a replica that is behind | 13 |
| the era of `trust-disk` | a term is used twice | 11 |
| generations | a returning machine panics | 7 |

The first row kept a majority of disks intact, ran no `trust-disk`, and used only catalogs that began with three replicas
after seed 400, because the other failures come sooner. Scripted schedules fail for each of 33 mutations of the rule.
One, accepting an outdated machine's poll reply, survived at first: the poll itself fences that machine.

The final code passes 600 seeds of that test and 1,000 of `TestRandomFaults`.

## What went wrong

- `trust-disk` on a removed replica built an era without voters. A random seed found it.
- Choosing a witness among the servers that had the newest membership never converged: the one just unlisted answered first.
- In 3 of 1,000 seeds, one of three voters rejoined, and one of the other two then lost its disk, which needed an operator.
  I guessed that half of the voters suffice if that holds for every later membership too. An exhaustive model refuted it
  in six steps, because the previous membership can still elect a leader; 1,500 random seeds had not. Also requiring intact
  learners (3fbcd14, reverted) passed three scopes and fixed two of the seeds. Instead, a voter of three no longer rejoins.
  Five voters that lose two more disks during a rejoin still wait for an operator.
- Restored directories waited forever on machines that still had the lost catalog's markers, because all counted as stale.
  The deployment guide's test found it. A log that is exactly as a restore wrote it is now only unverified.
- Before `upgrade finalize` there were at first no witnesses. On real processes, a former single replica that rebooted on its old disk
  still acknowledged a `mkdir` alone. Such a recovery now waits 1 s for the pings of members that it does not know. That does not
  help if they are paused: two old disks and one that was behind, of five, formed their own group, and GC freed a committed file.
  A replaced machine that returns also lost a commit at that level.

## Before finalizing

v0.1.0 ignores unknown envelope fields and the files `REPLICA` and `WITNESS`, so only what is logged has to wait for level 2.
On real processes at level 1, both losses above were reproduced, and no longer occur with these changes:

- **Generations are always on.** An envelope without them is admitted, because its sender may have gone back to v0.1.0.
- **Every block server is a witness,** and a recovery takes the list from its own cluster map. "Any block server" is too weak: the first
  to answer may have been down while the catalog grew. An empty or stale disk has no usable map, and waits for a running majority.
- **A candidate discards its votes when a generation rises.** A voter cannot be demoted before its removal at level 1, so a recovery
  does not poll it. But a later vote for it carries the new generation of the replica that forgot an earlier one.

A replica serves its state only to a name that its log lists. With that rule, seed 76 of the disasters at level 1 hung in `trust-disk`
on a replica that the highest surviving log did not know yet. The command now names that log's replica.

On real processes at both levels, three rounds of removing one of four voters, with partitions and an erased disk, lost none of 691 and 941
commits. Packet filters cannot delay a single vote, so only the scripted schedules reach the exact order of events.

## A rollback during a recovery

In seed 401449 of the whole-system simulation, two of three voters committed three entries, which no witness stored, and rebooted. While
they waited for the third, one got an empty disk and the other an old one. No marker is written before a recovery ends, so the old disk
counted as intact, and formed a majority with the third voter. That is R14's first undetectable case: a rollback without a marker, and no
intact majority. But the machine had opened the newer disk in the same boot, so the evidence existed.

| option | result |
| --- | --- |
| Write the ordinary marker at the start | unsafe: the next restart would skip the recovery |
| Reject every disk but the first one opened | an operator who starts an old directory by mistake could not go back to the current one |
| Compare sequence numbers | they restart on an empty disk |
| Record the highest (term, commit index, next index), and reject a lower log | chosen: one write of 28 bytes per start |

The record follows the marker's 32 bytes, which stay zero, so v0.1.0 still finds no marker. The order misses an old disk that has the same
term and commit index, and an uncommitted suffix that is at least as long and was overwritten later.
