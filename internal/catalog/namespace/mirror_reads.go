package namespace

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"path"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (s *Service) registerMirrorHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.GetMirror, s.getMirror)
	rpc.Handle(mux, protocol.ReadMirrorEntries, s.readMirrorEntries)
	rpc.Handle(mux, protocol.ListMirrorChanges, s.listMirrorChanges)
	rpc.Handle(mux, protocol.ClaimMirrorTasks, (&mirrorClaims{service: s}).claimTasks)
}

// queryMirror is state.Query for a caller who has level for all of root.
func queryMirror[Response any](
	ctx context.Context, s *Service, root string, level protocol.Grant_Level,
	query func(state.Reader, access.Permissions) (*Response, error),
) (*Response, error) {
	if err := validateMirrorPath(root); err != nil {
		return nil, err
	}
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*Response, error) {
		permissions := access.LoadPermissions(reader, rpc.GetPeer(ctx))
		err := cmp.Or(state.GetLevel(reader).Require(feature.Level3, "a mirror"), permissions.CheckTree(level, root))
		if err != nil {
			return nil, err
		}
		return query(reader, permissions)
	})
}

func (s *Service) getMirror(ctx context.Context, request *protocol.GetMirrorRequest) (*protocol.MirrorState, error) {
	return queryMirror(ctx, s, request.Path, readLevel,
		func(reader state.Reader, _ access.Permissions) (*protocol.MirrorState, error) {
			return cmp.Or(mirrors.Get(reader, newMirrorKey(request.Path)), &protocol.MirrorState{Path: request.Path}), nil
		})
}

// listMirrorChanges ignores where the entries are now, because a snapshot may have them. It reveals no path.
func (s *Service) listMirrorChanges(
	ctx context.Context, request *protocol.ListMirrorChangesRequest,
) (*protocol.MirrorChangePage, error) {
	return queryMirror(ctx, s, request.Root, readLevel,
		func(reader state.Reader, _ access.Permissions) (*protocol.MirrorChangePage, error) {
			end := protocol.GetRevisionEnd(reader.Revision())
			end = min(end, cmp.Or(request.EndPosition, end))
			response := &protocol.MirrorChangePage{
				Position: end, EndPosition: end, Time: s.options.Scheduler.WallTime().UnixNano(),
			}
			if request.AfterPosition == 0 {
				return response, nil
			}
			filter, err := newChangeFilter(newInodePaths(reader), loadAdminPermissions(reader), request.Root)
			if err := cmp.Or(err, checkPosition(reader, request.AfterPosition)); err != nil {
				return nil, err
			}
			page := readChangePage(reader, filter, request.AfterPosition, end)
			response.Position = page.Position
			for _, change := range page.Changes {
				response.Changes = append(response.Changes, describeMirrorChange(reader, change))
			}
			return response, nil
		})
}

func describeMirrorChange(reader state.Reader, change *protocol.Change) *protocol.MirrorChange {
	described := &protocol.MirrorChange{
		Revision: change.Revision, Time: change.Time, Inodes: []uint64{change.Inode},
		IsArrival:         change.IsRecursive && change.Kind == protocol.Change_ADDED,
		IsDirectoryRename: change.IsRecursive && change.Kind == protocol.Change_RENAMED,
		BaseInode:         change.OldInode,
	}
	if change.BaseVersion != 0 {
		described.BaseInode = versions.Get(reader, state.NewKey(change.BaseVersion)).GetInode()
	}
	// A modification with another base may be a rename from outside, which advances the directory's times.
	isInPlace := change.Kind == protocol.Change_ATTRIBUTES ||
		change.Kind == protocol.Change_MODIFIED && change.BaseVersion == 0
	if !isInPlace {
		described.Inodes = append(described.Inodes, change.Parent, change.OldParent, change.OldInode)
	}
	described.Inodes = slices.DeleteFunc(described.Inodes, func(inode uint64) bool { return inode == 0 })
	return described
}

// mirrorView reads a directory of a pastView. It refuses an entry that a listing would omit.
type mirrorView struct {
	*pastView
	path string
	// directory is nil if path is absent.
	directory *protocol.FileInfo
}

func loadMirrorView(
	reader state.Reader, permissions access.Permissions, request *protocol.ReadMirrorEntriesRequest,
) (*mirrorView, error) {
	if request.View == nil {
		permissions = addStagingGrant(permissions, request.Root)
	}
	encoded := cmp.Or(request.View, &protocol.View{Revision: reader.Revision()})
	view, err := loadView(reader, permissions, encoded)
	switch {
	case err != nil:
		return nil, err
	case request.View == nil:
		view.currentPaths = nil
	case view.revision != encoded.Revision:
		return nil, errcode.Stale.Errorf("snapshot %d has another revision than %d", encoded.Snapshot, encoded.Revision)
	case view.snapshot == nil:
		if err := checkPosition(reader, protocol.GetRevisionEnd(view.revision)); err != nil {
			return nil, err
		}
	}
	v := &mirrorView{pastView: view, path: request.Root}
	v.directory, err = v.findPath(request.Root)
	return v, err
}

// findPath returns nil if the path is absent.
func (v *mirrorView) findPath(text string) (*protocol.FileInfo, error) {
	entryPath, file, err := v.findEntry(text)
	if errcode.Classify(err) == errcode.NotFound {
		return nil, nil
	}
	if err == nil {
		file.Path = entryPath
	}
	return file, err
}

// findInode returns nil unless the inode is at or below v.path.
func (v *mirrorView) findInode(inode uint64) *protocol.FileInfo {
	if v.directory == nil || inode == v.directory.Inode {
		return v.directory
	}
	root := diffEntry{v.path, v.directory}
	found := (&treeDiff{pastView: v.pastView, old: root}).findEntryAt(root, inode, v.revision)
	if found.file != nil {
		found.file.Path = found.path
	}
	return found.file
}

// mirrorItem is one result of a selector. file is nil for a row that was only examined.
type mirrorItem struct {
	// token continues the selector at this item.
	token []byte
	file  *protocol.FileInfo
	err   error
}

func (v *mirrorView) scanDirectory(text string, token []byte) iter.Seq[mirrorItem] {
	return func(yield func(mirrorItem) bool) {
		directory, err := v.findPath(text)
		if directory.GetType() != directoryType {
			yield(mirrorItem{err: err})
			return
		}
		for name, file := range scanPastDirectory(v.reader, directory.Inode, string(token), v.revision) {
			if file != nil {
				file.Path = path.Join(directory.Path, name)
			}
			if !yield(mirrorItem{token: []byte(name), file: file}) {
				return
			}
		}
	}
}

func (v *mirrorView) scanFamily(family uint64, token []byte) iter.Seq[mirrorItem] {
	return func(yield func(mirrorItem) bool) {
		first, _ := binary.Uvarint(token)
		for key, root := range versionRoots.Scan(v.reader, state.NewKey(family, first), state.NewKey(family+1)) {
			if root.CreatedRevision > v.revision {
				return
			}
			version := key.Uint64(1)
			item := mirrorItem{token: binary.AppendUvarint(nil, version)}
			if row := versions.Get(v.reader, state.NewKey(version)); row != nil &&
				(row.EndRevision == 0 || row.EndRevision > v.revision) {
				if file := v.findInode(row.Inode); file.GetVersion() == version {
					item.file = file
				}
			}
			if !yield(item) {
				return
			}
		}
	}
}

// selectItems returns the results of the request's selector at index, or nil if it has no such selector.
func (v *mirrorView) selectItems(
	request *protocol.ReadMirrorEntriesRequest, index int, token []byte,
) iter.Seq[mirrorItem] {
	switch {
	case index < len(request.Paths):
		file, err := v.findPath(request.Paths[index])
		return slices.Values([]mirrorItem{{file: file, err: err}})
	case index < len(request.Inodes):
		return slices.Values([]mirrorItem{{file: v.findInode(request.Inodes[index])}})
	case index < len(request.Directories):
		return v.scanDirectory(request.Directories[index], token)
	case index < len(request.Families):
		return v.scanFamily(request.Families[index], token)
	}
	return nil
}

func (v *mirrorView) readPage(request *protocol.ReadMirrorEntriesRequest) (*protocol.MirrorEntryPage, error) {
	page := &protocol.MirrorEntryPage{}
	var examinedCount, pageSize int
	isFull := func() bool { return examinedCount >= pageEntryCount || pageSize >= pageTextSize }
	for token := request.PageToken; !isFull(); token, examinedCount = nil, examinedCount+1 {
		items := v.selectItems(request, int(page.SelectorCount), token)
		if items == nil {
			break
		}
		for item := range items {
			if isFull() {
				page.NextPageToken = item.token
				return page, nil
			}
			if err := cmp.Or(item.err, v.checkFile(item.file)); err != nil {
				return nil, err
			}
			if examinedCount++; item.file != nil {
				item.file.StartRevision = 0
				page.Files, pageSize = append(page.Files, item.file), pageSize+item.file.SizeVT()
			}
		}
		page.SelectorCount++
	}
	return page, nil
}

// checkFile accepts nil. Its error does not name the entry, which the caller may not see.
func (v *mirrorView) checkFile(file *protocol.FileInfo) error {
	switch {
	case file == nil:
		return nil
	case !v.hasGrants(file.Path, file, false):
		return errcode.PermissionDenied.Errorf("no read grant covers all of %q %s, both then and now", v.path, v)
	}
	return v.checkVersion(file.Path, file)
}

func (s *Service) readMirrorEntries(
	ctx context.Context, request *protocol.ReadMirrorEntriesRequest,
) (*protocol.MirrorEntryPage, error) {
	return queryMirror(ctx, s, request.Root, readLevel,
		func(reader state.Reader, permissions access.Permissions) (*protocol.MirrorEntryPage, error) {
			view, err := loadMirrorView(reader, permissions, request)
			if err != nil {
				return nil, err
			}
			return view.readPage(request)
		})
}
