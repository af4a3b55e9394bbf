package simulation

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	faultPrefix     = "fault: "
	operationPrefix = "operation: "
)

// races lists the declared events. It is complete before any test runs.
var races []string

// The races and rare states that a campaign must reach.
var (
	eventNoQuorum                  = declareRace("log: a leader without a quorum refuses a proposal")
	eventDeposedLeaderRan          = declareRace("log: a deposed leader keeps running")
	eventSnapshotInstalled         = declareRace("log: a replica installs a snapshot")
	eventFollowerRead              = declareRace("log: a follower that lacks entries serves a read")
	eventMemberAdded               = declareRace("catalog: a replica is added")
	eventMemberRemoved             = declareRace("catalog: a replica is removed")
	eventLogCopied                 = declareRace("catalog: a recovery copies a log")
	eventRejoined                  = declareRace("catalog: a recovery takes a new Raft ID")
	eventRollbackWithoutMarker     = declareRace("catalog: a replica reboots on an old disk")
	eventMajorityDamaged           = declareRace("catalog: no majority of the disks is intact")
	eventEraBegun                  = declareRace("catalog: trust-disk begins an era")
	eventEntriesLost               = declareRace("catalog: trust-disk loses entries")
	eventUpgradeFinalized          = declareRace("catalog: an upgrade is finalized between faults")
	eventMerged                    = declareRace("commit: merged with a concurrent commit")
	eventRebased                   = declareRace("commit: rebased onto a concurrent commit")
	eventPatchesCombined           = declareRace("commit: several patches in one version")
	eventMergeConflict             = declareRace("commit: the combiner refuses a conflict")
	eventAppendMoved               = declareRace("commit: the combiner moves an append")
	eventPatchStale                = declareRace("commit: the combiner returns a stale patch")
	eventSlotOfManyBlocks          = declareRace("commit: a slot shows 4 blocks")
	eventLeafOfOneSlot             = declareRace("commit: a file of one block has a leaf")
	eventPatchOnGrownFile          = declareRace("commit: a patch merges into a file that has grown")
	eventTruncationMerged          = declareRace("commit: the combiner applies a truncation")
	eventDeepTree                  = declareRace("commit: a tree of height 3 or more")
	eventUnknownCommitted          = declareRace("commit: unknown outcome resolves to committed")
	eventUnknownRefused            = declareRace("commit: unknown outcome resolves to refused")
	eventDuplicateAfterCommit      = declareRace("commit: logged again after it committed")
	eventDuplicateAfterRefusal     = declareRace("commit: logged again after it was refused")
	eventCommitAfterExpiry         = declareRace("commit: refused because the lease expired")
	eventLongTransaction           = declareRace("commit: succeeds after more than 4 hours")
	eventLeaseExpired              = declareRace("lease: expires")
	eventPinnedRead                = declareRace("lease: a version is read 4 hours after its retention")
	eventReaderLostVersion         = declareRace("lease: a reader's version is collected after an expiry")
	eventHeldVersionErased         = declareRace("snapshot: holds a version that purge erases")
	eventRemovedSnapshotRead       = declareRace("snapshot: is read 2 hours after its removal or expiry")
	eventSnapshotOutlastsRetention = declareRace("snapshot: holds a version 2 hours after its retention")
	eventSnapshotRotated           = declareRace("snapshot: is rotated away by its schedule")
	eventLockedCommit              = declareRace("lock: a holder commits")
	eventSharedLockLapsed          = declareRace("lock: a shared lock lapses")
	eventExclusiveLockLapsed       = declareRace("lock: an exclusive lock lapses")
	eventLapsedCommitRefused       = declareRace("lock: a commit is refused after a lapse")
	eventReleasedCommitRefused     = declareRace("lock: a commit is refused after a release")
	eventPutForwarded              = declareRace("put: a member stores a forwarded batch")
	eventReservedDirectPut         = declareRace("put: a reserved batch is sent to each member")
	eventBlockRelayed              = declareRace("relay: serves a reader")
	eventRelayFromRelay            = declareRace("relay: serves another relay")
	eventProxyQueued               = declareRace("proxy: a request waits for a credit")
	eventProxyShed                 = declareRace("proxy: sheds a request")
	eventProbeSucceeded            = declareRace("health: a new client publishes and reads")
	eventIncrementalCycle          = declareRace("mark: incremental cycle")
	eventFullPass                  = declareRace("mark: full pass after the first release")
	eventLongMark                  = declareRace("mark: lasts more than 2 hours")
	eventCommitDuringMark          = declareRace("mark: concurrent commit")
	eventPurgeDuringMark           = declareRace("mark: concurrent purge")
	eventElectionDuringMark        = declareRace("mark: concurrent leader change")
	eventFamilySkipped             = declareRace("mark: a family is skipped")
	eventLateScanRefused           = declareRace("mark: a scan of a finished shard is refused")
	eventBlockFreed                = declareRace("sweep: frees a block")
	eventLateSweep                 = declareRace("sweep: frees a block after missed cycles")
	eventMissingRowSwept           = declareRace("sweep: deletes a row that awaits repair")
	eventSweepUndone               = declareRace("sweep: a restart lowers the swept cycle")
	eventDeadPutRefused            = declareRace("store: refuses a put of a dead block")
	eventStalePutRefused           = declareRace("store: refuses a put with a stale route")
	eventFullPutRefused            = declareRace("store: refuses a put for lack of space")
	eventCompaction                = declareRace("store: compacts a segment")
	eventCorruptionDetected        = declareRace("store: detects corruption")
	eventBlockRepaired             = declareRace("repair: fills a missing row")
	eventReplicaDropped            = declareRace("repair: a replica with rows is dropped or lost")
	eventDoubleDamage              = declareRace("repair: two damage faults overlap")
)

// forwardingEvents are counted when a node has executed a request from a proxy.
var forwardingEvents = map[*rpc.Descriptor]string{
	protocol.Commit.Descriptor:     declareRace("proxy: forwards a commit"),
	protocol.Merge.Descriptor:      declareRace("proxy: forwards a merge"),
	protocol.Lookup.Descriptor:     declareRace("proxy: forwards a lookup"),
	protocol.RenewLease.Descriptor: declareRace("proxy: forwards a renewal"),
	protocol.PutBlocks.Descriptor:  declareRace("proxy: forwards a put"),
	protocol.GetBlock.Descriptor:   declareRace("proxy: forwards a get"),
	protocol.SetLocks.Descriptor:   declareRace("proxy: forwards a lock request"),
}

func declareRace(name string) string {
	races = append(races, name)
	return name
}

// listEvents returns the name of every fault, operation and race.
func listEvents() []string {
	var names []string
	for _, kind := range slices.Concat(faults, catalogFaults, proxyFaults) {
		names = append(names, faultPrefix+kind.name)
	}
	for _, kind := range slices.Concat(operations, contendedOperations) {
		names = append(names, operationPrefix+kind.name)
	}
	return append(names, races...)
}
