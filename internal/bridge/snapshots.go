package bridge

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// snapshot replaces the JSON names that differ in Python.
type snapshot struct {
	ID            uint64 `json:"id"`
	Path          string `json:"path"`
	Name          string `json:"name"`
	CreatedTimeNs int64  `json:"created_time_ns"`
	ExpiryTimeNs  *int64 `json:"expiry_time_ns"`
	User          string `json:"user"`
	HeldBytes     int64  `json:"held_bytes"`
	IsScheduled   bool   `json:"is_scheduled"`
}

func encodeSnapshot(info cowstore.Snapshot) snapshot {
	encoded := snapshot{
		ID: info.ID, Path: info.Path, Name: info.Name, CreatedTimeNs: info.CreatedTime.UnixNano(), User: info.User,
		HeldBytes: info.HeldBytes, IsScheduled: info.IsScheduled,
	}
	if !info.ExpiryTime.IsZero() {
		encoded.ExpiryTimeNs = new(info.ExpiryTime.UnixNano())
	}
	return encoded
}

func keepEncoding[Entry any](entry Entry) Entry { return entry }

// callSnapshotMethod serves the client's methods for snapshots and the past.
func (s *server) callSnapshotMethod(ctx context.Context, call *request) (any, error) {
	switch call.Method {
	case "create_snapshot":
		created, err := s.client.CreateSnapshot(ctx, call.Path, call.Name, cowstore.SnapshotOptions{Lifetime: call.Duration})
		return encodeSnapshot(created), err
	case "remove_snapshot":
		return nil, s.client.RemoveSnapshot(ctx, call.Path, call.Name)
	case "list_snapshots":
		return collectEntries(s.client.ListSnapshots(ctx, call.Path), encodeSnapshot)
	case "schedule_snapshots":
		return nil, s.client.ScheduleSnapshots(ctx, call.Path, call.Duration, call.KeepCount)
	case "disable_snapshot_schedule":
		return nil, s.client.DisableSnapshotSchedule(ctx, call.Path)
	case "list_snapshot_schedules":
		return collectEntries(s.client.ListSnapshotSchedules(ctx, call.Path), keepEncoding)
	case "open_view":
		return s.openView(ctx, call)
	case "diff_trees":
		return collectEntries(s.client.DiffTrees(ctx, call.Source, call.Path), keepEncoding)
	case "purge":
		result, err := s.client.Purge(ctx, call.Path)
		holders := []snapshot{}
		for _, holder := range result.Snapshots {
			holders = append(holders, encodeSnapshot(holder))
		}
		return map[string]any{
			"version_count": result.VersionCount, "logical_bytes": result.LogicalBytes, "snapshots": holders,
		}, err
	}
	return s.callTree(ctx, s.client, call)
}

// openView returns the snapshot, or nil for a time.
func (s *server) openView(ctx context.Context, call *request) (_ *snapshot, err error) {
	var view *cowstore.View
	if call.AtNs != nil {
		view, err = s.client.OpenAt(ctx, time.Unix(0, *call.AtNs))
	} else {
		view, err = s.client.OpenSnapshot(ctx, call.Path, call.Name)
	}
	if err != nil {
		return nil, err
	}
	s.objects.Store(call.NewHandle, view)
	if info, isSnapshot := view.Snapshot(); isSnapshot {
		return new(encodeSnapshot(info)), nil
	}
	return nil, nil //nolint:nilnil // It is sent as null.
}

func (s *server) callView(ctx context.Context, view *cowstore.View, call *request) (any, error) {
	switch call.Method {
	case "stat":
		info, err := view.Stat(ctx, call.Path)
		return encodeFileInfo(info), err
	case "open":
		reader, err := view.Open(ctx, call.Path)
		return s.storeReader(call, reader, err)
	case "diff_trees":
		return collectEntries(view.DiffTrees(ctx, call.Source, call.Path), keepEncoding)
	}
	return s.callTree(ctx, view, call)
}

func (s *server) commitViewClone(ctx context.Context, transaction *cowstore.Transaction, call *request) (any, error) {
	object, _ := s.objects.Load(call.View)
	view, isView := object.(*cowstore.View)
	if !isView {
		return nil, errcode.InvalidArgument.Errorf("handle=%d is not an open view", call.View)
	}
	return s.commitTransaction(ctx, transaction, func(ctx context.Context) (cowstore.CommitResult, error) {
		return transaction.CommitViewClone(ctx, view, call.Source, call.Path, call.listOptions()...)
	}, call)
}
