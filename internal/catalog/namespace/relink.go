package namespace

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A file system removes a tree entry by entry, so each has its own trash row. Before a recursive restore, the leader
// moves those entries back into their deleted directories, in batches. The tree is then stored as after one recursive
// removal, and the restore makes it visible atomically and in constant time.

const (
	// maxRemovalPause is the longest time between two removals that count as the removal of one tree.
	maxRemovalPause   = 10 * time.Second
	relinkBatchLength = 256
	// maxVisitedEntries bounds the search of what one recursive removal has deleted, which needs no relinking.
	maxVisitedEntries = 1 << 18
)

// removal describes a trash row.
type removal struct {
	key               state.Key
	time              int64
	epoch, clientTime uint64
}

func newRemoval(key state.Key, row *catalogpb.TrashEntry) removal {
	return removal{key: key, time: row.RemovedTime, epoch: row.DeletedEpoch, clientTime: row.ClientTime}
}

// measurePause returns the time from r to next, by the client's monotonic clock or else by the leaders' wall clocks, of
// which removalClock prevents a forward step. The epochs give a lower bound, in case a clock stopped or went back.
// They give no upper bound, because they stop in an outage.
func (r removal) measurePause(next removal, epochInterval time.Duration) time.Duration {
	pause := time.Duration(next.time - r.time)
	if r.clientTime != 0 && next.clientTime != 0 {
		pause = time.Duration(next.clientTime-r.clientTime) * time.Millisecond
	}
	return max(pause, time.Duration(next.epoch-r.epoch)*epochInterval-epochInterval)
}

// relinkPlan collects the deletions below one deleted directory.
type relinkPlan struct {
	history
	// lease removed the directory.
	lease        uint64
	visitedCount int
	// removals are that lease's, and deletionCount counts everyone's.
	removals      []removal
	deletionCount int
}

// prepareRestores relinks the entries of each directory that request restores, and returns the number of deleted
// entries below them that it leaves out.
func (s *Service) prepareRestores(ctx context.Context, request *protocol.CommitRequest) (omittedCount int, err error) {
	plans, err := s.planRestores(ctx, request)
	if err != nil {
		return 0, err
	}
	for _, plan := range plans {
		omittedCount += plan.deletionCount - len(plan.removals)
		for batch := range slices.Chunk(plan.removals, relinkBatchLength) {
			command := &catalogpb.RelinkEntries{}
			for _, relinked := range batch {
				command.TrashKeys = append(command.TrashKeys, relinked.key)
			}
			if _, err := relinkCommand.Propose(ctx, s.options.Database, command); err != nil {
				return 0, err
			}
		}
	}
	return omittedCount, nil
}

// planRestores plans each recursive restore in the state that the commit's earlier operations will leave.
func (s *Service) planRestores(ctx context.Context, request *protocol.CommitRequest) (plans []*relinkPlan, err error) {
	isPlanned := func(operation *protocol.Operation) bool { return operation.GetRestore().GetRecursive() }
	if !slices.ContainsFunc(request.Operations, isPlanned) {
		return nil, nil
	}
	simulate := func(tx *state.Tx) error {
		editor, lastDeletion := newEditor(tx, s.newCaller(ctx)), lastID.Get(tx)
		editor.transactions = append([]uint64{request.Attempt.Transaction}, request.AdditionalTransactions...)
		slices.Sort(editor.transactions)
		for _, operation := range request.Operations {
			if isPlanned(operation) {
				plan := planRestore(newPeerHistory(ctx, tx), operation)
				plan.removals = slices.DeleteFunc(plan.removals, func(r removal) bool {
					return decodeDeletion(r.key) > lastDeletion
				})
				plans = append(plans, plan)
			}
			// A restore may fail only because its entries are not relinked yet.
			if _, err := editor.executeOperation(proto.CloneOf(operation)); err != nil && !isPlanned(operation) {
				break
			}
		}
		return nil
	}
	err = s.options.Database.Read(ctx, func(reader state.Reader) error {
		return s.options.Database.SimulateCommand(state.GetLevel(reader), simulate)
	})
	return plans, err
}

// planRestore returns the plan for the directory that restoreEntry will select. It is empty for an operation that will
// be refused. Only feature level 2 records the lease of a removal, so no plan has removals below that level.
func planRestore(history history, operation *protocol.Operation) *relinkPlan {
	target, err := resolveCallerPath(history.reader, history.permissions, operation.Path)
	if err != nil || history.permissions.CheckTree(writeLevel, target.String()) != nil {
		return &relinkPlan{}
	}
	version := operation.GetRestore().Version
	for entry := range history.scanPath(target, version) {
		if entry.file.Type != directoryType || authorizeRestoredTree(history.permissions, entry) != nil {
			break
		}
		row, path := entry.findDeletion()
		if row == nil {
			continue
		}
		plan := &relinkPlan{history: history, lease: row.Lease}
		plan.collectRemovals(entry.file.Inode, path)
		plan.selectRemovals(newRemoval(nil, row))
		if target.file == nil || version != 0 || len(plan.removals) > 0 || hasChildren(history.reader, entry.file) {
			return plan
		}
	}
	return &relinkPlan{}
}

// collectRemovals visits the deletions below directory, which was deleted at path. Of one name, only the newest can be
// relinked.
func (p *relinkPlan) collectRemovals(directory uint64, path string) {
	if len(path) > limits.MaxPathLength {
		return
	}
	for key, header := range entryHeaders.ScanPrefix(p.reader, state.NewKey(directory)) {
		p.visitedCount++
		if p.visitedCount > maxVisitedEntries {
			break
		}
		if header.Type == directoryType {
			p.collectRemovals(header.Inode, path+"/"+key.Text(1))
		}
	}
	var previousName string
	for key, row := range trash.ScanPrefix(p.reader, state.NewKey(directory)) {
		if !isRetained(p.reader, row) || !p.isReadable(&storedEntry{trashRow: row}) {
			continue
		}
		p.deletionCount++
		name := decodeLocation(key).Name
		if row.Lease != 0 && row.Lease == p.lease && row.Path == path+"/"+name &&
			name != previousName && !entries.Has(p.reader, newEntryKey(directory, name)) {
			p.removals = append(p.removals, newRemoval(key, row))
			if row.File.Type == directoryType {
				p.collectRemovals(row.File.Inode, row.Path)
			}
		}
		previousName = name
	}
}

// selectRemovals keeps the removals that lead up to next without a pause. It sorts them oldest first, so that the
// remainder of an interrupted plan still leads up to next.
func (p *relinkPlan) selectRemovals(next removal) {
	epochInterval := GetSettings(p.reader).EpochInterval
	slices.SortFunc(p.removals, func(a, b removal) int {
		return cmp.Compare(decodeDeletion(a.key), decodeDeletion(b.key))
	})
	for index, earlier := range slices.Backward(p.removals) {
		if earlier.measurePause(next, epochInterval) >= maxRemovalPause {
			p.removals = p.removals[index+1:]
			return
		}
		next = earlier
	}
}

func applyRelinkEntries(tx *state.Tx, command *catalogpb.RelinkEntries) (*protocol.Empty, error) {
	writer := newEntryWriter(tx, nil)
	for _, key := range command.TrashKeys {
		row, location := trash.Get(tx, key), decodeLocation(key)
		ancestors, isDeleted := findDeletedAncestors(tx, location.Parent)
		if isDeleted && isRetained(tx, row) && !entries.Has(tx, newEntryKey(location.Parent, location.Name)) {
			(&storedEntry{file: row.File, key: key, trashRow: row}).moveTo(&writer, location)
			updateUsage(tx, ancestors, usage{}, getUsage(tx, row.File))
		}
	}
	writer.storeRecord()
	return &protocol.Empty{}, nil
}

// findDeletedAncestors returns directory and its ancestors up to the nearest one in the trash, if there is one.
func findDeletedAncestors(reader state.Reader, directory uint64) (ancestors []uint64, ok bool) {
	for range limits.MaxPathDepth {
		location := locations.Get(reader, state.NewKey(directory))
		if location == nil {
			break
		}
		ancestors = append(ancestors, directory)
		if entryHeaders.Get(reader, newEntryKey(location.Parent, location.Name)).GetInode() != directory {
			return ancestors, true
		}
		directory = location.Parent
	}
	return nil, false
}
