package simulation

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/catalog/state/statepb"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// The IDs of the log entries that the oracle decodes. They are part of the stored format.
const (
	commandOpenLease      = 10
	commandRenewLease     = 11
	commandBatch          = 230
	commandReleaseLease   = 12
	commandCommit         = 20
	commandCommitPatches  = 21
	commandStageCommit    = 231
	commandLinkCommit     = 233
	commandFinishClone    = 32
	commandBeginCycle     = 64
	commandPlanCycle      = 65
	commandAbandonCycle   = 72
	commandRecordShard    = 66
	commandRetireVersions = 201
	commandCreateSnapshot = 202
	commandRemoveSnapshot = 203
	commandRunSchedules   = 205
	commandRaiseLevel     = 170
)

// oracle checks the promises. It sees each committed log entry, each executed request and each change of a store's
// rows. None of its verdicts uses the collector's code or tables.
type oracle struct {
	*recorder
	reference  *reference
	log        *logOracle
	protection *protectionOracle
	storage    *storageOracle
	namespace  *namespaceOracle
	locks      *lockOracle
	snapshots  *snapshotOracle

	// stagedRequests has the slices so far of each staged commit, by its ID.
	stagedRequests map[uint64][]byte

	// isMarking and markStartTime serve only to count races.
	isMarking     bool
	markStartTime time.Duration
}

func newOracle(recorder *recorder, level feature.Level) *oracle {
	o := &oracle{recorder: recorder, reference: newReference(level), stagedRequests: map[uint64][]byte{}}
	o.log = &logOracle{
		oracle: o, entries: map[uint64]logEntry{}, leaders: map[uint64]string{}, firstWitnessIndex: math.MaxUint64,
	}
	o.log.lastIndex, _ = o.reference.machine.GetApplied()
	o.protection = newProtectionOracle(o)
	o.snapshots = &snapshotOracle{oracle: o, records: map[uint64]*snapshotRecord{}}
	o.storage = &storageOracle{
		oracle: o, freedCycles: map[block.Key]uint64{}, removals: map[string]*removalRecord{},
		putKeys: map[block.StoreID][]block.Key{},
	}
	o.namespace = &namespaceOracle{
		oracle:  o,
		history: []fileTable{{}},
		intents: map[uint64]*intent{},
		clones:  map[string]*intent{},
		trash:   map[string]fileTable{},
	}
	o.locks = &lockOracle{oracle: o, reportTimes: map[string]time.Duration{}, silenceTimes: map[string]time.Duration{}}
	return o
}

func (o *oracle) applyEntry(index uint64, command, metadata []byte) {
	// A sync discards the overwritten rows, which slow down scans.
	const syncInterval = 512
	o.reference.machine.Apply(index, [][]byte{command}, metadata)
	if index%syncInterval == 0 {
		panicOnError(o.reference.machine.Sync())
	}
	if len(command) > 0 {
		o.observeCommand(index, command)
	}
}

func (o *oracle) observeCommand(index uint64, command []byte) {
	knownCount := len(o.protection.unpurgedVersions)
	switch body := command[1:]; command[0] {
	case commandBatch:
		for batched := range state.SplitBatch(body) {
			o.observeCommand(index, batched)
		}
	case commandOpenLease:
		o.protection.openLease(decodeMessage[catalogpb.Caller](body).User)
	case commandRenewLease:
		o.protection.renewLease(decodeMessage[catalogpb.RenewLease](body).Request)
	case commandReleaseLease:
		delete(o.protection.leases, block.LeaseID(decodeMessage[catalogpb.ReleaseLease](body).Lease))
	case commandCommit:
		commit := decodeMessage[catalogpb.Commit](body)
		attempt := commit.Request.Attempt
		o.namespace.checkEntry(loggedAttempt{commit.Caller.User, attempt, o.namespace.intents[attempt.Transaction]})
		o.protection.checkSources(knownCount, commit.Request, nil)
	case commandStageCommit:
		slice := decodeMessage[statepb.Slice](body)
		o.stagedRequests[slice.Request.Id] = append(o.stagedRequests[slice.Request.Id], slice.Content...)
	case commandLinkCommit:
		compressed := o.stagedRequests[decodeMessage[statepb.Link](body).Request.Id]
		o.observeCommand(index, append([]byte{commandCommit}, mustSucceed(snappy.Decode(nil, compressed))...))
	case commandCommitPatches:
		var attempts []loggedAttempt
		batch := decodeMessage[catalogpb.CommitPatches](body)
		for _, patch := range batch.Patches {
			attempts = append(attempts, loggedAttempt{patch.User, patch.Attempt, o.namespace.intents[patch.Attempt.Transaction]})
		}
		o.namespace.checkEntry(attempts...)
		o.protection.checkSources(knownCount, batch.Request, batch.Patches)
	case commandFinishClone:
		clone := decodeMessage[catalogpb.FinishDirectoryClone](body)
		attempt := clone.Request.Attempt
		subject := cmp.Or(o.namespace.intents[attempt.Transaction], o.namespace.clones[clone.Request.Path])
		o.namespace.checkEntry(loggedAttempt{clone.Caller.User, attempt, subject})
	case commandRetireVersions:
		o.snapshots.observeRetirement(decodeMessage[catalogpb.RetireVersions](body))
	case commandCreateSnapshot:
		o.snapshots.observeCreation(index, decodeMessage[catalogpb.CreateSnapshot](body))
	case commandRemoveSnapshot:
		o.snapshots.observeRemoval(decodeMessage[catalogpb.RemoveSnapshot](body))
	case commandRunSchedules:
		o.snapshots.observeRotation(index)
	case commandBeginCycle, commandRecordShard:
		o.observeMarking()
	case commandRaiseLevel:
		o.log.irrevocableIndex = index
	}
}

func (o *oracle) observeMarking() {
	status := readReference(o.reference, o.reference.collector.GetStatus)
	index := slices.IndexFunc(status.PendingCycles, (*protocol.PendingCycle).GetMarking)
	switch {
	case index >= 0 && !o.isMarking:
		o.markStartTime = o.Now()
		o.countEventIf(!status.PendingCycles[index].Full, eventIncrementalCycle)
		o.countEventIf(status.PendingCycles[index].Full && status.ReleasedCycle > 0, eventFullPass)
	case index < 0 && o.isMarking:
		o.countEventIf(o.Now()-o.markStartTime > 2*time.Hour, eventLongMark)
		o.countEventIf(status.SkippedFamilyCount > 0, eventFamilySkipped)
	}
	o.isMarking = index >= 0
}

func (o *oracle) observeExchange(exchange virtual.Exchange) {
	if event := forwardingEvents[exchange.Method]; event != "" {
		o.countEventIf(isProxy(exchange.Source) && exchange.Err == nil, event)
	}
	switch method := exchange.Method; {
	case method == protocol.GetRoutes.Descriptor && exchange.Err == nil:
		o.storage.observeRoutes(decodeMessage[protocol.GetRoutesResponse](exchange.ResponseBody).Routes)
	case method == protocol.PutBlocks.Descriptor && exchange.Err == nil:
		o.protection.recordPut(decodeMessage[protocol.PutBlocksRequest](exchange.Body), exchange.Payload)
	case method == protocol.PutBlocks.Descriptor:
		o.countEventIf(errors.Is(exchange.Err, errcode.Aborted), eventDeadPutRefused)
		o.countEventIf(errors.Is(exchange.Err, errcode.StaleRoute), eventStalePutRefused)
		o.countEventIf(errors.Is(exchange.Err, errcode.NoSpace), eventFullPutRefused)
	case method == protocol.GetRelayedBlock.Descriptor && exchange.Err == nil:
		o.countEvent(eventBlockRelayed)
	case method == protocol.CopyRelayedBlock.Descriptor && exchange.Err == nil:
		o.countEventIf(decodeMessage[protocol.RelayRequest](exchange.Body).Depth > 0, eventRelayFromRelay)
	case method == protocol.ReportLocks.Descriptor && exchange.Err == nil:
		o.locks.recordReport(exchange.Origin)
	case method == protocol.SetServerState.Descriptor && exchange.Err == nil:
		o.log.irrevocableIndex = o.log.lastIndex
	case method == protocol.ScanShard.Descriptor:
		o.countEventIf(errors.Is(exchange.Err, errcode.Conflict), eventLateScanRefused)
	case method == protocol.Merge.Descriptor && exchange.Err == nil:
		request, result := decodeMessage[protocol.MergeRequest](exchange.Body), decodeMessage[protocol.CommitResult](
			exchange.ResponseBody)
		o.countEventIf(errors.Is(result.Refusal.Decode(), errcode.Conflict), eventMergeConflict)
		o.countEventIf(errors.Is(result.Refusal.Decode(), errcode.StalePatch), eventPatchStale)
		isTruncation := int64(request.MinimumSize) < o.protection.versions[request.BaseVersion].content.size
		o.countEventIf(result.Refusal == nil && isTruncation, eventTruncationMerged)
	}
}

// reference is a catalog replica that applies each entry alone, at the instant at which it commits, and never fails.
type reference struct {
	machine   *state.Machine
	database  *state.Database
	service   *namespace.Service
	collector *gc.Service
}

func newReference(level feature.Level) *reference {
	machine := openMachine(vfs.NewMem())
	initializeMachine(machine, level, getSettings())
	database := state.NewDatabase(machine, state.NewLocalLog(machine))
	return &reference{
		machine: machine, database: database,
		service:   namespace.NewService(namespace.Options{Database: database}),
		collector: gc.NewService(gc.Options{Database: database}),
	}
}

func readReference[T any](source *reference, read func(state.Reader) T) (result T) {
	panicOnError(source.database.ReadLocal(func(reader state.Reader) error {
		result = read(reader)
		return nil
	}))
	return result
}

// listFiles returns the files at or below directory.
func (r *reference) listFiles(directory string) []*protocol.FileInfo {
	var files []*protocol.FileInfo
	request := &protocol.ListRequest{Path: directory}
	for hasMore := true; hasMore; hasMore = len(request.PageToken) > 0 {
		page := mustSucceed(r.service.ListDirectory(adminContext, request))
		for _, entry := range page.Files {
			if entry.Type == protocol.FileType_FILE_TYPE_DIRECTORY {
				files = append(files, r.listFiles(entry.Path)...)
			} else {
				files = append(files, entry)
			}
		}
		request.PageToken = page.NextPageToken
	}
	return files
}

// listUnpurgedVersions returns the roots of the versions that protect their blocks.
func listUnpurgedVersions(reader state.Reader) []namespace.VersionRoot {
	versions := slices.Collect(namespace.ScanVersions(reader, namespace.VersionKey{}))
	return slices.DeleteFunc(versions, func(version namespace.VersionRoot) bool { return version.PurgedRevision != 0 })
}
