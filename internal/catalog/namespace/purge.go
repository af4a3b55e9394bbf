package namespace

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The purge command retires versions early. It flags them, which closes them to new readers, and releaseQueue takes
// them over from their records and tasks. Past entries and the change log stay.

// purgeTotalsRetention is how long a run's totals are kept after its first page.
const purgeTotalsRetention = 7 * 24 * time.Hour

// retireConcurrency bounds the batches that precede a commit in the log (journal/purge-pipeline.md).
const retireConcurrency = 3

// Purge retires the versions of the files in one page of ListVersions, except for those that are live.
func (s *Service) Purge(ctx context.Context, request *protocol.PurgeRequest) (*protocol.PurgeResponse, error) {
	var runs itemRuns
	var holders []uint64
	page, err := state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ListResponse, error) {
		if err := state.GetLevel(reader).Require(feature.Level3, "purging a path"); err != nil {
			return nil, err
		}
		walk := versionWalk{history: newPeerHistory(ctx, reader)}
		walk.observeFile = func(entry *storedEntry) { runs.addFile(listRetainedVersions(reader, entry)) }
		page, err := walk.readPage(&protocol.ListRequest{Path: request.Path, PageToken: request.PageToken})
		if errors.Is(err, errcode.NotFound) && purgeTotals.Has(reader, state.NewKey(request.Run)) {
			return &protocol.ListResponse{}, nil // An earlier attempt has unlinked the deleted file.
		}
		holders = listVersionHolders(reader, slices.Concat(runs...))
		return page, err
	})
	if err != nil {
		return nil, err
	}
	response, last := &protocol.PurgeResponse{}, &catalogpb.RetireVersions{Run: request.Run}
	if _, size := binary.Uvarint(page.NextPageToken); size > 0 {
		// The token's version may be retired now, so the next page starts at the newest version of its path.
		response.NextPageToken = append(binary.AppendUvarint(nil, 0), page.NextPageToken[size:]...)
	} else {
		last.PurgedPath = cleanPath(request.Path)
	}
	if err := s.retireRuns(ctx, request.Run, runs, holders); err != nil {
		return nil, err
	}
	totals, err := retireVersionsCommand.Propose(ctx, s.options.Database, last)
	if err != nil {
		return nil, err
	}
	response.VersionCount, response.LogicalBytes = totals.VersionCount, totals.LogicalBytes
	if len(response.NextPageToken) > 0 {
		return response, nil
	}
	return response, s.readLocal(func(reader state.Reader) {
		for _, id := range totals.Holders {
			if row := snapshots.Get(reader, state.NewKey(id)); row != nil && !row.IsRemoved {
				response.Holders = append(response.Holders, describeSnapshot(id, findSnapshotPath(reader, row.Directory), row))
			}
		}
	})
}

// itemRuns has the versions of whole files in each element, so that its elements can be retired in any order.
type itemRuns [][]*catalogpb.RetireVersions_Item

func (r *itemRuns) addFile(items []*catalogpb.RetireVersions_Item) {
	if last := len(*r) - 1; last >= 0 && len((*r)[last])+len(items) <= taskBatchRowCount {
		(*r)[last] = append((*r)[last], items...)
	} else if len(items) > 0 {
		*r = append(*r, items)
	}
}

// retireRuns records holders before it retires any version, which a repeated scan would not find.
func (s *Service) retireRuns(ctx context.Context, run uint64, runs itemRuns, holders []uint64) error {
	if len(holders) > 0 {
		command := &catalogpb.RetireVersions{Run: run, Holders: holders}
		if _, err := retireVersionsCommand.Propose(ctx, s.options.Database, command); err != nil {
			return err
		}
	}
	group := sched.NewGroup(s.options.Scheduler, retireConcurrency)
	for _, items := range runs {
		group.Go(func() error {
			for batch := range slices.Chunk(items, taskBatchRowCount) {
				command := &catalogpb.RetireVersions{Run: run, Items: batch}
				if _, err := retireVersionsCommand.Propose(ctx, s.options.Database, command); err != nil {
					return err
				}
			}
			return nil
		})
		if group.Err() != nil {
			break
		}
	}
	return group.Wait()
}

// prefetchRetirement reads the rows of command's versions and deleted files.
func prefetchRetirement(reader state.Reader, command *catalogpb.RetireVersions) {
	for _, item := range command.Items {
		if row := versions.Get(reader, state.NewKey(item.Version)); row != nil {
			versionRoots.Has(reader, state.NewKey(row.Family, item.Version))
			if row.SupersededEpoch == 0 && loadDeletedFile(reader, item) != nil {
				locations.Has(reader, state.NewKey(row.Inode))
			}
		}
	}
}

// listVersionHolders returns the sorted IDs of all snapshots that contain any of items.
func listVersionHolders(reader state.Reader, items []*catalogpb.RetireVersions_Item) (ids []uint64) {
	search := newHolderSearch(reader)
	if search == nil {
		return nil
	}
	// Most versions of a directory are in the same range of its snapshots, so each range is added once.
	isAdded := map[[2]uint64]bool{}
	addRange := func(holders []uint64) {
		if len(holders) == 0 {
			return
		}
		if bounds := [2]uint64{holders[0], holders[len(holders)-1]}; !isAdded[bounds] {
			isAdded[bounds], ids = true, append(ids, holders...)
		}
	}
	for _, item := range items {
		version := versions.Get(reader, state.NewKey(item.Version))
		row := newHeldVersionRow(item.Version, version, cmp.Or(version.EndRevision, item.DeletedRevision))
		for !search.isExcluded(row) {
			row.ExcludedRevision = search.walkAncestors(row, func(_ uint64, directory *searchedDirectory, start uint64) bool {
				addRange(selectSnapshots(directory.snapshots.GetByWriters(), start, row.ExcludedRevision))
				addRange(selectSnapshots(directory.snapshots.GetByReaders(), start, row.ExcludedRevision))
				return true
			})
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// listRetainedVersions returns those of a file, oldest first. If only some are retired, a later scan finds the others.
func listRetainedVersions(reader state.Reader, entry *storedEntry) (items []*catalogpb.RetireVersions_Item) {
	version := entry.file.Version
	if entry.deletion != notDeleted {
		row, path := entry.findDeletion()
		item := &catalogpb.RetireVersions_Item{Version: version, DeletedRevision: row.GetDeletedRevision(), DeletedPath: path}
		if items = append(items, item); entry.trashRow != nil {
			item.TrashKey = entry.key
		} else {
			item.EntryKey = entry.key
		}
	}
	for {
		if version = versions.Get(reader, state.NewKey(version)).GetPrevious(); !isVersionRetained(reader, version) {
			slices.Reverse(items)
			return items
		}
		items = append(items, &catalogpb.RetireVersions_Item{Version: version})
	}
}

func applyRetireVersions(tx *state.Tx, command *catalogpb.RetireVersions) (*catalogpb.PurgeTotals, error) {
	writer, totalsKey := newEntryWriter(tx, nil), state.NewKey(command.Run)
	retired := purgeTotals.Get(tx, totalsKey)
	if retired == nil {
		retired = &catalogpb.PurgeTotals{}
		expiryQueue.push(tx, GetEpoch(tx)+GetSettings(tx).CountEpochs(purgeTotalsRetention), lastID.Increment(tx),
			&catalogpb.Task{Kind: catalogpb.Task_DELETE_PURGE_TOTALS, Key: totalsKey})
	}
	retired.Holders = slices.Compact(slices.Sorted(slices.Values(append(retired.Holders, command.Holders...))))
	refunds := earlyRefunds{}
	for _, item := range command.Items {
		key := state.NewKey(item.Version)
		row := versions.Get(tx, key)
		if row == nil || row.IsRetiredEarly || row.IsHeld {
			continue
		}
		displacingRevision := cmp.Or(row.EndRevision, item.DeletedRevision)
		if row.SupersededEpoch == 0 {
			file := unlinkDeletedFile(&writer, item)
			if file == nil {
				continue
			}
			// The file may have been restored and deleted again since the scan, so only its locations tell the true end.
			row.EndRevision, row.Path, row.Identity = tx.Revision(), item.DeletedPath, file.Identity
		}
		row.IsRetiredEarly, row.Size = true, getRoot(tx, row.Family, item.Version).Size
		versions.Put(tx, key, row)
		// The version counts as retired from the start of the next epoch (R4).
		releaseQueue.push(tx, GetEpoch(tx)+1, item.Version, &catalogpb.Task{Kind: catalogpb.Task_PURGE_RETIRED_VERSION})
		retired.VersionCount, retired.LogicalBytes = retired.VersionCount+1, addSaturated(retired.LogicalBytes, row.Size)
		refunds.addVersion(tx, displacingRevision, row.Path, measureDisplacedBytes(row))
	}
	refunds.lowerSums(tx)
	purgeTotals.Put(tx, totalsKey, retired)
	writer.storeRecord()
	if command.PurgedPath != "" {
		resetTurnover(tx, command.PurgedPath)
	}
	return retired, nil
}

// unlinkDeletedFile removes and returns the file that item names, or returns nil unless that is still deleted.
func unlinkDeletedFile(writer *entryWriter, item *catalogpb.RetireVersions_Item) *protocol.FileInfo {
	tx := writer.tx
	file := loadDeletedFile(tx, item)
	if file.GetVersion() != item.Version {
		return nil
	}
	if len(item.EntryKey) == 0 {
		writer.untrashEntry(item.TrashKey)
	} else if ancestors, isDeleted := findDeletedAncestors(tx, state.Key(item.EntryKey).Uint64(0)); isDeleted {
		writer.deleteEntry(item.EntryKey)
		locationKey := state.NewKey(file.Inode)
		location := locations.Get(tx, locationKey)
		writer.keepPastLocation(file.Inode, location, tx.Revision())
		locations.Put(tx, locationKey, location)
		updateUsage(tx, ancestors, getUsage(tx, file), usage{})
	} else {
		return nil
	}
	refundMetadata(tx, file)
	// The grants for the file's changes depend on its location, which therefore outlasts their records.
	purgeQueue.push(tx, GetEpoch(tx), lastID.Increment(tx),
		&catalogpb.Task{Kind: catalogpb.Task_DELETE_LOCATION, Key: state.NewKey(file.Inode)})
	return file
}

// resetTurnover clears the sums of the quotas at and below path.
func resetTurnover(tx *state.Tx, path string) {
	for key, row := range quotaTurnover.ScanPrefix(tx, newQuotaKey(strings.TrimSuffix(path, "/"))) {
		if limits.ContainsPath(path, key.Text(0)) {
			quotaTurnover.Put(tx, key, &catalogpb.QuotaTurnover{ResetRevision: tx.Revision(), SnapshotBytes: row.SnapshotBytes})
			purgeQueue.push(tx, GetEpoch(tx), lastID.Increment(tx), &catalogpb.Task{
				Kind: catalogpb.Task_END_TURNOVER_RESET, Key: append(state.NewKey(tx.Revision()), key...),
			})
		}
	}
}

// endTurnoverReset runs once the records before a reset are purged. key has its revision, and the quota's path.
func endTurnoverReset(tx *state.Tx, key state.Key) {
	quotaKey := newQuotaKey(key.Text(1))
	if row := quotaTurnover.Get(tx, quotaKey); row.GetResetRevision() == key.Uint64(0) {
		row.ResetRevision = 0
		storeTurnover(tx, quotaKey, row)
	}
}

// earlyRefunds has the displaced bytes of retired versions, by the revision that displaced them and by quota.
type earlyRefunds map[uint64]map[string]uint64

func (r earlyRefunds) addVersion(reader state.Reader, revision uint64, path string, displacedBytes uint64) {
	for _, quotaPath := range listCoveringQuotaPaths(reader, path) {
		if r[revision] == nil {
			r[revision] = map[string]uint64{}
		}
		r[revision][quotaPath] = addSaturated(r[revision][quotaPath], displacedBytes)
	}
}

// lowerSums takes the bytes out of the quotas' sums and out of the records that have added them, so that no record
// returns more than it has added, or returns it twice.
func (r earlyRefunds) lowerSums(tx *state.Tx) {
	for _, revision := range slices.Sorted(maps.Keys(r)) {
		for key, tasks := range changeTasks.ScanPrefix(tx, state.NewKey(revision)) {
			if len(tasks.Turnover) == 0 {
				continue
			}
			for _, record := range changeRecords.Scan(tx, key, key.AppendText("\x00")) {
				for _, charge := range record.Turnover {
					refund := &catalogpb.QuotaTurnover{
						Path: charge.Path, DisplacedBytes: min(charge.DisplacedBytes, r[revision][charge.Path]),
					}
					charge.DisplacedBytes -= refund.DisplacedBytes
					refundTurnover(tx, refund, revision)
				}
				changeRecords.Put(tx, key, record)
			}
		}
	}
}

// loadDeletedFile returns the entry that item names, or nil.
func loadDeletedFile(reader state.Reader, item *catalogpb.RetireVersions_Item) *protocol.FileInfo {
	if len(item.EntryKey) > 0 {
		return entries.Get(reader, item.EntryKey)
	}
	return trash.Get(reader, item.TrashKey).GetFile()
}
