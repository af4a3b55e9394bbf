package namespace

import (
	"cmp"
	"context"
	"path"
	"strconv"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// OpenView resolves a snapshot's name or a time.
func (s *Service) OpenView(ctx context.Context, request *protocol.OpenViewRequest) (*protocol.OpenViewResponse, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.OpenViewResponse, error) {
		if err := state.GetLevel(reader).Require(feature.Level3, "reading the past"); err != nil {
			return nil, err
		}
		if request.SnapshotName != "" {
			return openSnapshotView(reader, access.LoadPermissions(reader, rpc.GetPeer(ctx)), request)
		}
		return openTimeView(reader, request.Time, s.options.Scheduler.WallTime().UnixNano())
	})
}

func openSnapshotView(
	reader state.Reader, permissions access.Permissions, request *protocol.OpenViewRequest,
) (*protocol.OpenViewResponse, error) {
	text, names, err := expandVisiblePath(reader, permissions, request.Path)
	if err := cmp.Or(limits.CheckSnapshotName(request.SnapshotName), err); err != nil {
		return nil, err
	}
	directories := resolveSnapshotPath(reader, names)
	for depth := len(names); depth >= 0; depth-- {
		id, root := findNamedSnapshot(reader, directories[depth], request.SnapshotName), limits.JoinPath(names[:depth])
		if row := snapshots.Get(reader, state.NewKey(id)); row != nil && isSnapshotVisible(permissions, row, root) {
			return &protocol.OpenViewResponse{
				View:     &protocol.View{Revision: row.Revision, Snapshot: id, Path: root},
				Snapshot: describeSnapshot(id, root, row),
			}, nil
		}
	}
	return nil, errcode.NotFound.Errorf("neither %q nor a directory above it has a snapshot %q",
		text, request.SnapshotName)
}

// openTimeView selects the state after the last commit at or before unixTime.
func openTimeView(reader state.Reader, unixTime, now int64) (*protocol.OpenViewResponse, error) {
	if unixTime > max(now, int64(lastChangeTime.Get(reader)))+int64(maxClockAdjustment) {
		return nil, errcode.InvalidArgument.Errorf("time %s is in the future: the catalog's clock shows %s",
			formatTime(unixTime), formatTime(now))
	}
	if start := findLogStart(reader); start != nil && unixTime < start.Time {
		return nil, errcode.Conflict.Errorf("time %s is too old: %s", formatTime(unixTime), describeLogStart(start))
	}
	position := searchRecords(reader, func(record *catalogpb.ChangeRecordTasks) bool { return record.Time > unixTime })
	if next, _ := findNextRecord(reader, position); next != 0 {
		// The state is the same up to that record, and only such a late revision can be shown to be retained.
		position = protocol.GetRevisionEnd(protocol.GetChangeRevision(next) - 1)
	} else {
		position = protocol.GetRevisionEnd(reader.Revision())
	}
	view := &protocol.View{Revision: protocol.GetChangeRevision(position), Path: "/"}
	return &protocol.OpenViewResponse{View: view}, checkRevisionRetained(reader, view.Revision)
}

// checkRevisionRetained requires that nothing which was current at revision has been retired by the retention period.
func checkRevisionRetained(reader state.Reader, revision uint64) error {
	position := protocol.GetRevisionEnd(revision)
	if revision > reader.Revision() {
		return errcode.InvalidArgument.Errorf("revision %d is ahead of the change log", revision)
	}
	if start := changeLogStart.Get(reader, nil); position < start.GetPosition() {
		return errcode.Conflict.Errorf("the time is too old: %s", describeLogStart(start))
	}
	if _, next := findNextRecord(reader, position); next != nil && next.Epoch < retiredBefore.Get(reader) {
		return errcode.Conflict.Errorf("the time is too old: the change at %s has passed the retention period",
			formatTime(next.Time))
	}
	return nil
}

// pastView reads a protocol.View for one caller. Its paths are those of the requests, at and below rootPath.
type pastView struct {
	reader      state.Reader
	permissions access.Permissions
	revision    uint64
	root        *protocol.FileInfo
	rootPath    string
	// snapshot is nil for a time. An entry of a snapshot needs a grant below each of grantRoots.
	snapshot   *catalogpb.SnapshotRow
	grantRoots []string
	// currentPaths is nil unless an entry also needs a grant for its path now.
	currentPaths *inodePaths
}

func loadView(reader state.Reader, permissions access.Permissions, view *protocol.View) (*pastView, error) {
	if err := state.GetLevel(reader).Require(feature.Level3, "reading the past"); err != nil {
		return nil, err
	}
	v := &pastView{reader: reader, permissions: permissions, revision: view.Revision, rootPath: "/"}
	if view.Snapshot == 0 {
		if !readsTree(permissions, "/") {
			v.currentPaths = newInodePaths(reader)
		}
		v.root, v.grantRoots = findPastEntry(reader, newEntryKey(0, ""), v.revision), []string{"/"}
		return v, checkRevisionRetained(reader, v.revision)
	}
	if v.snapshot = snapshots.Get(reader, state.NewKey(view.Snapshot)); v.snapshot == nil {
		return nil, errcode.Stale.Errorf("the snapshot of %q has been removed", view.Path)
	}
	v.revision, v.root = v.snapshot.Revision, snapshotRoots.Get(reader, state.NewKey(view.Snapshot))
	if !permissions.IsAdmin() {
		v.grantRoots = []string{v.snapshot.Path, findSnapshotPath(reader, v.snapshot.Directory)}
	}
	var err error
	v.rootPath, err = limits.CleanPath(view.Path)
	return v, err
}

func (v *pastView) String() string {
	if v.snapshot == nil {
		return "at that time"
	}
	return "in snapshot " + strconv.Quote(v.snapshot.Name)
}

// getGrantPath returns the path that the entry at entryPath has below root, one of grantRoots.
func (v *pastView) getGrantPath(root, entryPath string) string {
	if root == v.rootPath {
		return entryPath
	}
	return path.Join(root, strings.TrimPrefix(entryPath, v.rootPath))
}

// isPathListable checks the grants that do not depend on the entry at entryPath.
func (v *pastView) isPathListable(entryPath string, isDirectory bool) bool {
	for _, root := range v.grantRoots {
		if !v.permissions.IsListable(v.getGrantPath(root, entryPath), isDirectory) {
			return false
		}
	}
	return true
}

// isListable reports whether the caller may read file, or whether it is a directory above something that they may read.
func (v *pastView) isListable(entryPath string, file *protocol.FileInfo) bool {
	return v.hasGrants(entryPath, file, file.Type == directoryType)
}

// hasGrants requires a read grant for file itself, unless acceptsAncestor is set and one below it suffices.
func (v *pastView) hasGrants(entryPath string, file *protocol.FileInfo, acceptsAncestor bool) bool {
	if isListable := v.isPathListable(entryPath, acceptsAncestor); !isListable || v.currentPaths == nil {
		return isListable
	}
	current := v.currentPaths.findPath(file.Inode)
	return current != "" && v.permissions.IsListable(current, acceptsAncestor)
}

func (v *pastView) newGrantError(entryPath string) error {
	return errcode.PermissionDenied.Errorf("no read grant covers %q %s, both at its path then and now", entryPath, v)
}

// findEntry returns the canonical form of text, and its entry.
func (v *pastView) findEntry(text string) (string, *protocol.FileInfo, error) {
	names, err := limits.SplitLongPath(text)
	if err != nil {
		return "", nil, err
	}
	entryPath := limits.JoinPath(names)
	if !limits.ContainsPath(v.rootPath, entryPath) {
		return "", nil, errcode.NotFound.Errorf("%q is not %s, which is of %q", entryPath, v, v.rootPath)
	}
	file := v.root
	if relativeNames := names[strings.Count(strings.TrimSuffix(v.rootPath, "/"), "/"):]; len(relativeNames) > 0 {
		_, file = findPastDescendant(v.reader, v.root.Inode, relativeNames, v.revision)
	}
	switch {
	case file == nil && v.isPathListable(entryPath, false):
		return "", nil, errcode.NotFound.Errorf("%q does not exist %s", entryPath, v)
	case file == nil || !v.isListable(entryPath, file):
		return "", nil, v.newGrantError(entryPath)
	}
	return entryPath, file, nil
}

// findDirectory is findEntry for a path that must be a directory.
func (v *pastView) findDirectory(text string) (string, *protocol.FileInfo, error) {
	entryPath, file, err := v.findEntry(text)
	if err == nil && file.Type != directoryType {
		err = errcode.NotDirectory.Errorf("%q is not a directory %s", entryPath, v)
	}
	return entryPath, file, err
}

// checkVersion requires that the purge command has not erased file's content. It does not affect a snapshot.
func (v *pastView) checkVersion(entryPath string, file *protocol.FileInfo) error {
	if v.snapshot == nil && file.Type == fileType && !isVersionRetained(v.reader, file.Version) {
		return errcode.Conflict.Errorf("version %d, which %q had at that time, has been purged", file.Version, entryPath)
	}
	return nil
}

func lookUpInView(
	reader state.Reader, permissions access.Permissions, request *protocol.LookupRequest,
) (*protocol.LookupResponse, error) {
	view, err := loadView(reader, permissions, request.View)
	if err != nil {
		return nil, err
	}
	entryPath, file, err := view.findEntry(request.Path)
	if err != nil {
		return nil, err
	}
	file.Path, file.StartRevision, file.WriteAccess = entryPath, 0, &protocol.WriteAccess{IsDenied: true}
	return &protocol.LookupResponse{File: file, LatestVersion: lastID.Get(reader)}, view.checkVersion(entryPath, file)
}

// listViewDirectory returns one page. Its token is the next name.
func listViewDirectory(
	reader state.Reader, permissions access.Permissions, request *protocol.ListRequest,
) (*protocol.ListResponse, error) {
	view, err := loadView(reader, permissions, request.View)
	if err != nil {
		return nil, err
	}
	directoryPath, directory, err := view.findDirectory(request.Path)
	if err != nil {
		return nil, err
	}
	page, prefix := &protocol.ListResponse{}, strings.TrimSuffix(directoryPath, "/")+"/"
	var examinedCount, pageSize int
	for name, file := range scanPastDirectory(reader, directory.Inode, string(request.PageToken), view.revision) {
		examinedCount++
		if len(page.Files) == pageEntryCount || pageSize >= pageTextSize || examinedCount > maxExaminedChangeCount {
			page.NextPageToken = []byte(name)
			break
		}
		if file != nil && view.isListable(prefix+name, file) {
			if file.Path, file.StartRevision = prefix+name, 0; view.snapshot == nil && file.Root != nil {
				file.Root.Pointer = nil // It is the capability to read a version, which may have been purged.
			}
			page.Files, pageSize = append(page.Files, file), pageSize+file.SizeVT()
		}
	}
	return page, nil
}
