package namespace

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The purge command retires versions early. It flags them, which closes them to new readers, and releaseQueue takes
// them over from their records and tasks. Past entries and the change log stay.

// Purge retires the versions of the files in one page of ListVersions, except for those that are live.
func (s *Service) Purge(ctx context.Context, request *protocol.PurgeRequest) (*protocol.PurgeResponse, error) {
	var items []*catalogpb.RetireVersions_Item
	page, err := state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ListResponse, error) {
		if err := state.GetLevel(reader).Require(feature.Level3, "purging a path"); err != nil {
			return nil, err
		}
		walk := versionWalk{history: newPeerHistory(ctx, reader)}
		walk.observeFile = func(entry *storedEntry) { items = append(items, listRetainedVersions(reader, entry)...) }
		return walk.readPage(&protocol.ListRequest{Path: request.Path, PageToken: request.PageToken})
	})
	if err != nil {
		return nil, err
	}
	var commands []*catalogpb.RetireVersions
	for batch := range slices.Chunk(items, taskBatchRowCount) {
		commands = append(commands, &catalogpb.RetireVersions{Items: batch})
	}
	total := &protocol.PurgeResponse{}
	if _, size := binary.Uvarint(page.NextPageToken); size > 0 {
		// The token's version may be retired now, so the next page starts at the newest version of its path.
		total.NextPageToken = append(binary.AppendUvarint(nil, 0), page.NextPageToken[size:]...)
	} else {
		commands = append(commands, &catalogpb.RetireVersions{PurgedPath: cleanPath(request.Path)})
	}
	for _, command := range commands {
		retired, err := retireVersionsCommand.Propose(ctx, s.options.Database, command)
		if err != nil {
			return nil, err
		}
		total.VersionCount += retired.VersionCount
		total.LogicalBytes = addSaturated(total.LogicalBytes, retired.LogicalBytes)
	}
	return total, nil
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

func applyRetireVersions(tx *state.Tx, command *catalogpb.RetireVersions) (*protocol.PurgeResponse, error) {
	writer, retired := newEntryWriter(tx, nil), &protocol.PurgeResponse{}
	for _, item := range command.Items {
		key := state.NewKey(item.Version)
		row := versions.Get(tx, key)
		if row == nil || row.IsRetiredEarly || row.IsHeld {
			continue
		}
		if row.SupersededEpoch == 0 {
			if !unlinkDeletedFile(&writer, item) {
				continue
			}
			// The file may have been restored and deleted again since the scan, so only its locations tell the true end.
			row.EndRevision, row.Path = tx.Revision(), item.DeletedPath
		}
		row.IsRetiredEarly = true
		versions.Put(tx, key, row)
		// The version counts as retired from the start of the next epoch (R4).
		releaseQueue.push(tx, GetEpoch(tx)+1, item.Version, &catalogpb.Task{Kind: catalogpb.Task_PURGE_RETIRED_VERSION})
		retired.VersionCount++
		retired.LogicalBytes = addSaturated(retired.LogicalBytes, getRoot(tx, row.Family, item.Version).Size)
	}
	writer.storeRecord()
	if command.PurgedPath != "" {
		resetTurnover(tx, command.PurgedPath)
	}
	return retired, nil
}

// unlinkDeletedFile reports whether item names a file that is still deleted, and then removes that file's row.
func unlinkDeletedFile(writer *entryWriter, item *catalogpb.RetireVersions_Item) bool {
	tx := writer.tx
	file := trash.Get(tx, item.TrashKey).GetFile()
	if len(item.EntryKey) > 0 {
		file = entries.Get(tx, item.EntryKey)
	}
	if file.GetVersion() != item.Version {
		return false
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
		return false
	}
	refundMetadata(tx, file)
	// The grants for the file's changes depend on its location, which therefore outlasts their records.
	purgeQueue.push(tx, GetEpoch(tx), lastID.Increment(tx),
		&catalogpb.Task{Kind: catalogpb.Task_DELETE_LOCATION, Key: state.NewKey(file.Inode)})
	return true
}

// resetTurnover clears the sums of the quotas at and below path.
func resetTurnover(tx *state.Tx, path string) {
	for key, row := range quotaTurnover.ScanPrefix(tx, newQuotaKey(strings.TrimSuffix(path, "/"))) {
		if limits.ContainsPath(path, key.Text(0)) {
			quotaTurnover.Put(tx, key, &catalogpb.QuotaTurnover{ResetRevision: tx.Revision(), SnapshotBytes: row.SnapshotBytes})
		}
	}
}
