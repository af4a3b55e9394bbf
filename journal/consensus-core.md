# A deterministic consensus core, and how R14 maps onto it

## Problem

The model of R14 has synchronous writes, an atomic log copy, a durable state machine, a fixed membership and process IDs
that are ordered. A real replica has none of these, and each difference can lose an acknowledged commit. So the
production code has to run under seeded faults itself.

## Decisions

**Tasks instead of I/O.** The core hands closures to four FIFO queues (log, apply, maintenance, transfer) and gets their
completions as inputs. A process runs each queue in a goroutine; the simulation runs them at random virtual times. The
library's election timer cannot be seeded, so followers never call its `Tick` and the core campaigns by itself.

**Fencing by challenge.** A process with an empty disk cannot number itself, and a wall clock can step back. A replica
therefore accepts a new process at an address only when it returns a challenge drawn after the previous process was
accepted. The first version lost the first pre-vote to this handshake; pinging on the first tick fixed that.

**One pull protocol for snapshots and log copies.** `MsgSnap` has no data. It prompts the follower to fetch a fresh
image, with the same calls that a recovery uses. The leader can repeat it cheaply and tracks no transfer.

**The log copy is two steps, not one.** The state machine and the log cannot be replaced atomically. Installing the
source's snapshot unconditionally could move an intact replica's state below the start of its own log, and a crash there
would lose entries. The source now omits the snapshot whenever its log reaches the requester's applied entry. The state
then only moves forward, and a reboot copies no snapshot.

**Poll replies carry the committed membership, not the applied one.** The state machine is unsynced and can revert past
any number of membership changes. A recovery that trusted it would poll too few replicas.

**A single replica with a provably stale disk waits for the operator.** By the rule as written it has nobody to poll
and would start, silently short of commits.

## Results

Seeds 1 to 10,000 passed in 7.4 core-minutes of an 8-core VM shared with other work. Each has 10 s of faults on 1, 3, 4
or 5 founding members. Together they had 1.7 million acknowledged commits, 2.0 million checked reads, 65,000 elections,
89,000 reboots, 32,000 old, empty or corrupt disks, 25,000 log copies, 19,000 snapshots, 1,546 rejoins and 3,568
additions and removals. The random search has never found a fault in the core, so we checked that the tests can fail:

| deliberate mistake | caught by |
| --- | --- |
| send `MsgVote` before the term is durable | `TestVoteRequestWaitsForDurableTerm` |
| trust every disk | `TestRebootedReplicaRejoinsWhileAnotherIsDown` and others |
| one poll round; no process comparison; no nonce | `TestRecoveryNeedsTwoRoundsFromTheSameProcesses` |
| no log copy; no check of the copy's end | `TestRecoveryRejectsACopyBelowTheReportedEnd` |
| no vote for itself; highest term not stored | `TestRecoveredReplicaDoesNotVoteTwiceInATerm` |
| no fencing | `TestVoteOfAnEarlierProcessIsDropped` |
| two rejoins at once | `TestOnlyOneVoterAtATimeIsRemovedToRejoin` |
| no step 4 | `TestRunningReplicaNoticesThatItsRaftIDWasReplaced` |
| a read does not wait for the apply; a read joins a request in flight | random seeds 1 and 21 |
| truncate without syncing the state machine | `TestScenario22CrashesDuringApplyAndSnapshotsKeepHashesEqual` |
| truncate during a snapshot transfer | `TestSnapshotThatOutlastsTruncationsIsNotRepeated` |
| reply to a poll before pending writes | nothing at first; now `TestPollReplyWaitsForPendingWrites` |
| reply with the applied membership | nothing at first; now `TestRecoveryPollsMembersWhoseAdditionIsNotApplied` |
| apply a membership change after a later snapshot | nothing at first; now `TestMembershipChangeDoesNotOverrideALaterSnapshot` |

The last three also survived 150 random seeds. The search misses rare schedules, so a pass is evidence and not proof.

Removing step 4 unexpectedly failed the empty-disk and old-disk scenarios too. That showed a fault of ours: after the
timeout every poll carried a rejoin request, so the return of the silent replica both completed the recovery and removed
the recovered voter. The request is now sent only in a round that a leader has answered and that is still incomplete.

## The engine's structure

`Engine` had 80 methods. Peers, routing, polls, writes, membership, images, transfers and status are now components, and it keeps 34,
of which 22 are its interface. They still reach each other through it. The scripted schedules and 36 random runs gave identical event counts.
