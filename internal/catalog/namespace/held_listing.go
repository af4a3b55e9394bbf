package namespace

import (
	"context"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// heldStages are where a retired version that a snapshot keeps can be. It passes through them in this order, so a
// listing misses none that moves between two pages. It may repeat one.
var heldStages = []func(l *heldListing, start heldPosition) (isFinished bool){
	(*heldListing).scanRecords, (*heldListing).scanDirectoryTasks, (*heldListing).scanReleaseQueue,
	(*heldListing).scanAssignedVersions,
}

// heldPosition is the content of a page token of ListHeldVersions.
type heldPosition struct {
	// key identifies a row of the stage.
	key [2]uint64
	// names is a path below the deleted directory that the row has.
	names []string
}

// heldListing fills one page of ListHeldVersions.
type heldListing struct {
	reader state.Reader
	search *holderSearch
	root   string
	// hasRoots is false for a user, because a root is the capability to read its version.
	hasRoots      bool
	page          listPage
	examinedCount int
	// position is that of the row that is being examined, and the start of the next page once this one is full.
	position heldPosition
}

// listHeldVersions reads the held versions of the whole cluster.
func (s *Service) listHeldVersions(ctx context.Context, request *protocol.ListRequest) (*protocol.ListResponse, error) {
	root, err := limits.CleanPath(request.Path)
	if err != nil {
		return nil, err
	}
	firstStage, start, err := decodeHeldToken(request.PageToken)
	if err != nil {
		return nil, err
	}
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ListResponse, error) {
		permissions := access.LoadPermissions(reader, rpc.GetPeer(ctx))
		if err := permissions.CheckTree(readLevel, root); err != nil {
			return nil, err
		}
		listing := &heldListing{reader: reader, search: newHolderSearch(reader), root: root, hasRoots: permissions.IsAdmin()}
		for stage, start := firstStage, start; stage < uint64(len(heldStages)) && listing.search != nil; stage++ {
			if !heldStages[stage](listing, start) {
				next := listing.position
				token := state.NewKey(stage, next.key[0], next.key[1]).AppendText(strings.Join(next.names, "/"))
				return &protocol.ListResponse{Files: listing.page.files, NextPageToken: token}, nil
			}
			start = heldPosition{}
		}
		return &protocol.ListResponse{Files: listing.page.files}, nil
	})
}

func decodeHeldToken(token state.Key) (stage uint64, start heldPosition, err error) {
	if len(token) == 0 {
		return 0, start, nil
	} else if len(token) < len(state.NewKey(0, 0, 0)) {
		return 0, start, errcode.InvalidArgument.Errorf("page token of %d bytes is malformed", len(token))
	}
	return token.Uint64(0), heldPosition{
		key:   [2]uint64{token.Uint64(1), token.Uint64(2)},
		names: strings.FieldsFunc(token.Text(3), func(character rune) bool { return character == '/' }),
	}, nil
}

func (p heldPosition) encodeKey() state.Key { return state.NewKey(p.key[0], p.key[1]) }

// moveTo reports whether the page may examine another row.
func (l *heldListing) moveTo(first, second uint64) bool {
	l.position = heldPosition{key: [2]uint64{first, second}}
	l.examinedCount++
	return l.examinedCount <= maxExaminedChangeCount
}

// getResumedNames returns the names of start if the listing is at its row.
func (l *heldListing) getResumedNames(start heldPosition) []string {
	if l.position.key != start.key {
		return nil
	}
	return start.names
}

// scanRecords finds the versions of the retired change records, which wait until every lease has observed that (R4).
func (l *heldListing) scanRecords(start heldPosition) bool {
	limit := retiredBefore.Get(l.reader)
	first := max(start.key[0], changeLogStart.Get(l.reader, nil).GetPosition()+1)
	for key, record := range changeTasks.Scan(l.reader, newRecordKey(first), nil) {
		if record.Epoch >= limit {
			break
		}
		position, versionCount, index := decodePosition(key), uint64(len(record.SupersededVersions)), uint64(0)
		if position == start.key[0] {
			index = start.key[1]
		}
		if !l.moveTo(position, index) {
			return false
		}
		for ; index < versionCount; index++ {
			if !l.moveTo(position, index) || !l.addUnassignedVersion(record.SupersededVersions[index], nil) {
				return false
			}
		}
		for ; index < versionCount+uint64(len(record.DeletedEntries)); index++ {
			trashKey := state.Key(record.DeletedEntries[index-versionCount])
			if !l.moveTo(position, index) {
				return false
			}
			if row := trash.Get(l.reader, trashKey); row != nil && !l.visitDeletedEntry(row.File,
				deletion{revision: row.DeletedRevision, directory: trashKey.Uint64(0), path: row.Path},
				l.getResumedNames(start)) {
				return false
			}
		}
	}
	return true
}

// scanDirectoryTasks finds the files of the deleted directories whose purge has begun.
func (l *heldListing) scanDirectoryTasks(start heldPosition) bool {
	for key, task := range purgeQueue.tasks.Scan(l.reader, start.encodeKey(), state.NewKey(purgeBefore.Get(l.reader))) {
		if !l.moveTo(key.Uint64(0), key.Uint64(1)) {
			return false
		}
		if task.Kind == catalogpb.Task_PURGE_DIRECTORY && !l.visitDeletedEntry(
			&protocol.FileInfo{Type: directoryType, Inode: state.Key(task.Key).Uint64(0)},
			deletion{revision: task.DeletedRevision, path: task.DeletedPath}, l.getResumedNames(start)) {
			return false
		}
	}
	return true
}

// visitDeletedEntry adds the newest versions at and below file, from the relative path start on.
func (l *heldListing) visitDeletedEntry(file *protocol.FileInfo, deleted deletion, start []string) bool {
	switch {
	case deleted.revision == 0 || !limits.ContainsPath(l.root, deleted.path) && !limits.ContainsPath(deleted.path, l.root):
		return true
	case file.Type == fileType:
		return l.addUnassignedVersion(file.Version, func(row *catalogpb.Version) {
			row.EndRevision, row.Path = deleted.revision, deleted.path
			describeLastEntry(row, deleted.directory, file)
		})
	case file.Type != directoryType:
		return true
	}
	firstName, depth := "", len(l.position.names)
	if len(start) > 0 {
		firstName = start[0]
	}
	for key, child := range entries.Scan(l.reader, newEntryKey(file.Inode, firstName), state.NewKey(file.Inode+1)) {
		name, childStart := key.Text(1), []string(nil)
		l.position.names = append(l.position.names[:depth], name)
		if name == firstName {
			childStart = start[1:]
		} else if l.examinedCount++; l.examinedCount > maxExaminedChangeCount {
			return false
		}
		childDeletion := deletion{revision: deleted.revision, directory: file.Inode, path: deleted.path + "/" + name}
		if !l.visitDeletedEntry(child, childDeletion, childStart) {
			return false
		}
	}
	return true
}

// scanReleaseQueue finds the versions that the purge command has retired, and those whose search is unfinished.
func (l *heldListing) scanReleaseQueue(start heldPosition) bool {
	for key, task := range releaseQueue.tasks.Scan(l.reader, start.encodeKey(), nil) {
		version := key.Uint64(1)
		if !l.moveTo(key.Uint64(0), version) {
			return false
		}
		if task.Kind == catalogpb.Task_SEARCH_HOLDER && task.HeldRow.Kind == catalogpb.HeldRow_VERSION {
			version = state.Key(task.HeldRow.Key).Uint64(0)
		} else if task.Kind != catalogpb.Task_PURGE_RETIRED_VERSION {
			continue
		}
		if !l.addIfHeld(version, versions.Get(l.reader, state.NewKey(version))) {
			return false
		}
	}
	return true
}

func (l *heldListing) scanAssignedVersions(start heldPosition) bool {
	for key, held := range heldVersions.Scan(l.reader, start.encodeKey(), nil) {
		if held.NewestVersion != 0 {
			continue
		}
		version := ^key.Uint64(1)
		if !l.moveTo(key.Uint64(0), key.Uint64(1)) || !l.addVersion(version, versions.Get(l.reader, state.NewKey(version))) {
			return false
		}
	}
	return true
}

// addUnassignedVersion omits a version that a later stage has. complete, if not nil, ends the version's row.
func (l *heldListing) addUnassignedVersion(version uint64, complete func(*catalogpb.Version)) bool {
	row := versions.Get(l.reader, state.NewKey(version))
	if row == nil || row.IsRetiredEarly || row.IsHeld {
		return true
	}
	if complete != nil {
		complete(row)
	}
	return l.addIfHeld(version, row)
}

// addIfHeld adds a version that a task will assign to a snapshot for the first time. row may be nil.
func (l *heldListing) addIfHeld(version uint64, row *catalogpb.Version) bool {
	if row == nil || row.PurgeDeferred || !limits.ContainsPath(l.root, row.Path) ||
		heldVersions.Has(l.reader, newHeldVersionKey(row.Inode, version)) {
		return true
	}
	return !l.search.holdsVersion(version, row, row.EndRevision) || l.addVersion(version, row)
}

// addVersion returns false if the page is full. row may be nil.
func (l *heldListing) addVersion(version uint64, row *catalogpb.Version) bool {
	if row == nil || !limits.ContainsPath(l.root, row.Path) {
		return true
	}
	root := &protocol.Root{Family: row.Family}
	if l.hasRoots {
		root = getRoot(l.reader, row.Family, version)
	}
	return l.page.addFile(row.Path, &protocol.FileInfo{Inode: row.Inode, Version: version, Root: root})
}
