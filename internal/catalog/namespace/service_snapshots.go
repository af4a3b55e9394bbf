package namespace

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxSnapshotDuration keeps the times of lifetimes and intervals far from overflow.
const maxSnapshotDuration = 100 * 365 * 24 * time.Hour

func (s *Service) registerSnapshotHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.CreateSnapshot, s.CreateSnapshot)
	rpc.Handle(mux, protocol.RemoveSnapshot, s.RemoveSnapshot)
	rpc.Handle(mux, protocol.ListSnapshots, s.ListSnapshots)
	rpc.Handle(mux, protocol.OpenView, s.OpenView)
	rpc.Handle(mux, protocol.DiffTrees, s.DiffTrees)
	rpc.Handle(mux, protocol.ListHeldVersions, s.listHeldVersions)
	rpc.Handle(mux, protocol.ScheduleSnapshots, s.ScheduleSnapshots)
	rpc.Handle(mux, protocol.ListSnapshotSchedules, s.ListSnapshotSchedules)
	s.registerMirrorHandlers(mux)
}

func checkSnapshotDuration(name string, nanoseconds int64) error {
	if duration := time.Duration(nanoseconds); duration < 0 || duration > maxSnapshotDuration {
		return errcode.InvalidArgument.Errorf("a snapshot's %s=%s must be positive and at most 100 years", name, duration)
	}
	return nil
}

// checkSnapshotRequest precedes a proposal. It returns the first of the request's errors, or requires feature level 3.
func (s *Service) checkSnapshotRequest(ctx context.Context, attempt *protocol.Attempt, requestErrors ...error) error {
	if attempt == nil {
		return errcode.InvalidArgument.Errorf("a change of snapshots has no attempt")
	}
	if err := cmp.Or(requestErrors...); err != nil {
		return err
	}
	return s.requireLevel3(ctx, "a snapshot")
}

// requireLevel3 needs no read barrier once this replica has that level.
func (s *Service) requireLevel3(ctx context.Context, subject string) error {
	if s.options.Database.GetLocalLevel() >= feature.Level3 {
		return nil
	}
	return s.options.Database.RequireLevel(ctx, feature.Level3, subject)
}

// CreateSnapshot takes a snapshot of a directory, in constant time.
func (s *Service) CreateSnapshot(
	ctx context.Context, request *protocol.CreateSnapshotRequest,
) (*protocol.CommitResult, error) {
	if err := s.checkSnapshotRequest(ctx, request.Attempt, validatePaths(request.Path),
		limits.CheckSnapshotName(request.Name), checkSnapshotDuration("lifetime", request.Lifetime)); err != nil {
		return nil, err
	}
	command := &catalogpb.CreateSnapshot{Caller: s.newCaller(ctx), Request: request}
	return createSnapshotCommand.Propose(ctx, s.options.Database, command)
}

// RemoveSnapshot removes a snapshot of exactly the request's path.
func (s *Service) RemoveSnapshot(
	ctx context.Context, request *protocol.RemoveSnapshotRequest,
) (*protocol.CommitResult, error) {
	err := s.checkSnapshotRequest(ctx, request.Attempt,
		validatePaths(request.Path), limits.CheckSnapshotName(request.Name))
	if err != nil {
		return nil, err
	}
	command := &catalogpb.RemoveSnapshot{Caller: s.newCaller(ctx), Request: request}
	return removeSnapshotCommand.Propose(ctx, s.options.Database, command)
}

// expandVisiblePath is expandPath for a path that the caller must be able to see, and that need not exist.
func expandVisiblePath(
	reader state.Reader, permissions access.Permissions, text string,
) (path string, names []string, err error) {
	if path, err = expandPath(reader, permissions, text); err != nil {
		return "", nil, err
	}
	if !permissions.IsVisible(path) {
		return "", nil, permissions.CheckPath(readLevel, path)
	}
	names, err = limits.SplitPath(path)
	return path, names, err
}

// isSnapshotVisible requires a grant at or below the directory, both at its path now and at that of the snapshot's
// revision. So moving a directory publishes only its current content.
func isSnapshotVisible(permissions access.Permissions, row *catalogpb.SnapshotRow, path string) bool {
	return permissions.IsVisible(path) && permissions.IsVisible(row.Path)
}

func describeSnapshot(id uint64, path string, row *catalogpb.SnapshotRow) *protocol.Snapshot {
	return &protocol.Snapshot{
		Id: id, Path: path, Name: row.Name, User: row.User, Revision: row.Revision, CreatedTime: row.CreatedTime,
		ExpiryTime: row.ExpiryTime, HeldBytes: row.HeldBytes, IsScheduled: row.IsScheduled,
		Directory: row.Directory, SourceId: row.SourceId,
	}
}

// ListSnapshots returns one page of the snapshots that the caller may see. The token is a walkPosition, whose version
// is the ID of the next snapshot.
func (s *Service) ListSnapshots(
	ctx context.Context, request *protocol.ListSnapshotsRequest,
) (*protocol.SnapshotPage, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.SnapshotPage, error) {
		walk := snapshotWalk{
			reader: reader, permissions: access.LoadPermissions(reader, rpc.GetPeer(ctx)), page: &protocol.SnapshotPage{},
		}
		path, names, err := expandVisiblePath(reader, walk.permissions, request.Path)
		if err := cmp.Or(state.GetLevel(reader).Require(feature.Level3, "a snapshot"), err); err != nil {
			return nil, err
		}
		directories, firstDepth := resolveSnapshotPath(reader, names), len(names)
		if request.SelectsAncestors {
			firstDepth = 0
		} else if len(directories[firstDepth]) == 0 && len(request.PageToken) == 0 {
			_, err := resolveDirectory(reader, walk.permissions, path)
			return walk.page, err
		}
		var start walkPosition
		if len(request.PageToken) > 0 {
			if start, err = decodeWalkToken(request.PageToken, firstDepth); err != nil {
				return nil, err
			}
		}
		if !request.SelectsAncestors {
			walk.visitPath(names, directories[firstDepth], start)
			return walk.page, nil
		}
		for depth := len(start.names); depth <= len(names); depth, start.version = depth+1, 0 {
			if !walk.addSnapshots(names[:depth], directories[depth], start.version) {
				break
			}
		}
		return walk.page, nil
	})
}

// snapshotWalk fills one page. Its methods return false once that is full.
type snapshotWalk struct {
	reader                  state.Reader
	permissions             access.Permissions
	page                    *protocol.SnapshotPage
	examinedCount, textSize int
}

// visitPath adds the snapshots at and below the directories of one path, from start on.
func (w *snapshotWalk) visitPath(names []string, directories []uint64, start walkPosition) bool {
	var firstChild string
	if len(start.names) > 0 {
		firstChild = start.names[0]
	} else if !w.addSnapshots(names, directories, start.version) {
		return false
	}
	for name := firstChild; ; name += "\x01" {
		if name = findNextSnapshotChild(w.reader, directories, name); name == "" {
			return true
		}
		var childStart walkPosition
		if name == firstChild {
			childStart = walkPosition{names: start.names[1:], version: start.version}
		}
		childNames := append(slices.Clip(names), name)
		if w.permissions.IsVisible(limits.JoinPath(childNames)) &&
			!w.visitPath(childNames, listSnapshotChildren(w.reader, directories, name), childStart) {
			return false
		}
	}
}

func (w *snapshotWalk) addSnapshots(names []string, directories []uint64, firstID uint64) bool {
	path := limits.JoinPath(names)
	for _, id := range listSnapshotIDs(w.reader, directories) {
		if id < firstID {
			continue
		}
		if w.examinedCount++; w.examinedCount > pageEntryCount || w.textSize >= pageTextSize {
			w.page.NextPageToken = encodeWalkToken(names, id)
			return false
		}
		if row := snapshots.Get(w.reader, state.NewKey(id)); !row.IsRemoved && isSnapshotVisible(w.permissions, row, path) {
			w.page.Snapshots, w.textSize = append(w.page.Snapshots, describeSnapshot(id, path, row)), w.textSize+len(path)
		}
	}
	return true
}
