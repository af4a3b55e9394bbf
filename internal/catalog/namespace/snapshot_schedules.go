package namespace

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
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

// A schedule belongs to a path, as a quota does, so that it outlasts a rollback.

const (
	minScheduleInterval  = time.Second
	schedulePollInterval = 500 * time.Millisecond
	// idlePollInterval applies while no schedule is due sooner, in case the clock steps, or the request that adds one
	// ends before its command.
	idlePollInterval = time.Minute
	// scheduleBatchLength is low, because each rotation reads its directory's snapshots.
	scheduleBatchLength = 8
	// maxKeepCount leaves room for the snapshots that are removed and not yet released.
	maxKeepCount        = limits.MaxSnapshotsPerDirectory / 2
	scheduledNameLayout = "auto-2006-01-02T15.04.05Z"
)

var (
	scheduleCommand     = state.NewCommand[catalogpb.ScheduleSnapshots, protocol.CommitResult](204, "ScheduleSnapshots")
	runSchedulesCommand = state.NewCommand[catalogpb.RunSchedules, protocol.Empty](205, "RunSchedules")
)

// ScheduleSnapshots sets or removes the schedule of a path. Removing it keeps its snapshots.
func (s *Service) ScheduleSnapshots(
	ctx context.Context, request *protocol.ScheduleSnapshotsRequest,
) (*protocol.CommitResult, error) {
	schedule := request.Schedule
	err := s.checkSnapshotRequest(ctx, request.Attempt, validatePaths(schedule.GetPath()), validateSchedule(schedule))
	if err != nil {
		return nil, err
	}
	command := &catalogpb.ScheduleSnapshots{Caller: s.newCaller(ctx), Request: request}
	defer s.scheduleAdded.Notify()
	return scheduleCommand.Propose(ctx, s.options.Database, command)
}

func validateSchedule(schedule *protocol.SnapshotSchedule) error {
	interval, keepCount := time.Duration(schedule.GetInterval()), schedule.GetKeepCount()
	isRemoval := interval == 0 && keepCount == 0
	if !isRemoval && (interval < minScheduleInterval || keepCount == 0 || keepCount > maxKeepCount) {
		return errcode.InvalidArgument.Errorf("a schedule's interval=%s must be at least %s, and its keep count=%d from "+
			"1 to %d", interval, minScheduleInterval, keepCount, maxKeepCount)
	}
	return checkSnapshotDuration("interval", schedule.GetInterval())
}

func applyScheduleSnapshots(tx *state.Tx, command *catalogpb.ScheduleSnapshots) (*protocol.CommitResult, error) {
	caller, schedule := command.Caller, command.Request.Schedule
	detail := fmt.Sprintf("interval=%s keep=%d", time.Duration(schedule.Interval), schedule.KeepCount)
	return decideSnapshotAttempt(tx, caller, command.Request.Attempt, "schedule_snapshots", detail,
		func() (*protocol.FileInfo, error) {
			path, err := storeSchedule(tx, caller, schedule)
			return &protocol.FileInfo{Path: path, Type: directoryType, Author: caller.User}, err
		})
}

func storeSchedule(
	tx *state.Tx, caller *catalogpb.Caller, schedule *protocol.SnapshotSchedule,
) (path string, err error) {
	permissions := loadCallerPermissions(tx, caller)
	if path, _, err = expandVisiblePath(tx, permissions, schedule.Path); err != nil {
		return "", err
	}
	key := state.Key(path)
	previous := snapshotSchedules.Get(tx, key)
	switch {
	case previous != nil && previous.Caller.User != caller.User && !permissions.IsAdmin():
		return "", errcode.PermissionDenied.Errorf(
			"the schedule of %q belongs to user %q, and only that user or an administrator may change it",
			path, previous.Caller.User)
	case schedule.Interval == 0 && previous == nil:
		return "", errcode.NotFound.Errorf("%q has no snapshot schedule", path)
	case schedule.Interval == 0:
		snapshotSchedules.Delete(tx, key)
		return path, nil
	}
	_, err = resolveDirectory(tx, permissions, path)
	if err := cmp.Or(permissions.CheckTree(writeLevel, path), err); err != nil {
		return "", err
	}
	snapshotSchedules.Put(tx, key, &catalogpb.ScheduleRow{
		Schedule: &protocol.SnapshotSchedule{Interval: schedule.Interval, KeepCount: schedule.KeepCount},
		Caller:   caller, LastTime: previous.GetLastTime(), LastEpoch: previous.GetLastEpoch(),
	})
	if previous != nil {
		return path, nil
	}
	scheduleCount := 0
	for range scheduleKeys.Scan(tx, nil, nil) {
		scheduleCount++
	}
	return path, limits.Check("number of snapshot schedules", scheduleCount, limits.MaxSnapshotSchedules)
}

// ListSnapshotSchedules returns one page of the schedules of readable paths. The page token is the next path.
func (s *Service) ListSnapshotSchedules(
	ctx context.Context, request *protocol.ListSnapshotsRequest,
) (*protocol.SnapshotSchedulePage, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.SnapshotSchedulePage, error) {
		permissions := access.LoadPermissions(reader, rpc.GetPeer(ctx))
		root, _, err := expandVisiblePath(reader, permissions, request.Path)
		if err := cmp.Or(state.GetLevel(reader).Require(feature.Level3, "a snapshot"), err); err != nil {
			return nil, err
		}
		page, textSize := &protocol.SnapshotSchedulePage{}, 0
		for key, row := range snapshotSchedules.Scan(reader, state.Key(max(root, string(request.PageToken))), nil) {
			path := key.Text(0)
			if !strings.HasPrefix(path, root) {
				break
			}
			if textSize >= pageTextSize {
				page.NextPageToken = key
				break
			}
			if limits.ContainsPath(root, path) && permissions.Allows(readLevel, path) {
				row.Schedule.Path, row.Schedule.User = path, row.Caller.User
				page.Schedules, textSize = append(page.Schedules, row.Schedule), textSize+len(path)+len(row.Schedule.LastError)
			}
		}
		return page, nil
	})
}

// isScheduleDue is also true if the clock has gone back by an interval. Half of the interval must have passed in
// epochs too, so that a clock which jumps cannot rotate all snapshots away (R3).
func isScheduleDue(reader state.Reader, row *catalogpb.ScheduleRow, now int64) bool {
	interval := time.Duration(row.Schedule.Interval)
	return row.LastTime == 0 || time.Duration(now-row.LastTime).Abs() >= interval &&
		GetEpoch(reader) >= row.LastEpoch+GetSettings(reader).CountEpochs(interval)/2
}

// runSnapshotSchedules takes the scheduled snapshots until ctx ends.
func (s *Service) runSnapshotSchedules(ctx context.Context) {
	for ctx.Err() == nil {
		interval := idlePollInterval
		s.logFailure(ctx, "read the snapshot schedules", s.readLocal(func(reader state.Reader) {
			now := s.options.Scheduler.WallTime().UnixNano()
			for _, row := range snapshotSchedules.Scan(reader, nil, nil) {
				interval = min(interval, time.Duration(row.Schedule.Interval)-time.Duration(now-row.LastTime))
			}
		}))
		s.options.Scheduler.Wait(ctx, s.scheduleAdded, max(interval, schedulePollInterval))
		s.logFailure(ctx, "take scheduled snapshots", s.runDueSchedules(ctx, s.options.Scheduler.WallTime))
	}
}

func (s *Service) runDueSchedules(ctx context.Context, readClock func() time.Time) error {
	var paths []string
	if err := s.readLocal(func(reader state.Reader) {
		now := readClock().UnixNano()
		for key, row := range snapshotSchedules.Scan(reader, nil, nil) {
			if isScheduleDue(reader, row, now) {
				paths = append(paths, key.Text(0))
			}
		}
	}); err != nil {
		return err
	}
	for batch := range slices.Chunk(paths, scheduleBatchLength) {
		command := &catalogpb.RunSchedules{Time: readClock().UnixNano(), Paths: batch}
		if _, err := runSchedulesCommand.Propose(ctx, s.options.Database, command); err != nil {
			return err
		}
	}
	return nil
}

func applyRunSchedules(tx *state.Tx, command *catalogpb.RunSchedules) (*protocol.Empty, error) {
	for _, path := range command.Paths {
		row := snapshotSchedules.Get(tx, state.Key(path))
		if row == nil || !isScheduleDue(tx, row, command.Time) {
			continue
		}
		// The delay of a poll does not accumulate, and the intervals of an outage are not made up for.
		if row.LastTime += row.Schedule.Interval; time.Duration(command.Time-row.LastTime).Abs() > 2*schedulePollInterval {
			row.LastTime = command.Time
		}
		row.LastEpoch, row.Caller.Time, row.Schedule.LastError = GetEpoch(tx), command.Time, ""
		if err := tx.Try(func() error { return rotateSnapshots(tx, path, row) }); err != nil {
			row.Schedule.LastError = err.Error()
		}
		snapshotSchedules.Put(tx, state.Key(path), row)
	}
	return &protocol.Empty{}, nil
}

// rotateSnapshots takes a snapshot, and then removes the oldest scheduled ones of path beyond the number to keep.
func rotateSnapshots(tx *state.Tx, path string, schedule *catalogpb.ScheduleRow) error {
	names, _ := limits.SplitPath(path) // storeSchedule has validated it.
	directories := resolveSnapshotPath(tx, names)[len(names)]
	earlierIDs := listSnapshotIDs(tx, directories)
	name := time.Unix(0, schedule.Caller.Time).UTC().Format(scheduledNameLayout)
	if findNamedSnapshot(tx, directories, name) != 0 {
		name = fmt.Sprint(name, "-", tx.Revision())
	}
	created := &catalogpb.SnapshotRow{Name: name, IsScheduled: true}
	if _, err := createSnapshot(tx, schedule.Caller, path, 0, created); err != nil {
		return err
	}
	keptCount := uint32(1)
	for _, id := range slices.Backward(earlierIDs) {
		if row := snapshots.Get(tx, state.NewKey(id)); row.IsScheduled && !row.IsRemoved && row.User == schedule.Caller.User {
			if keptCount++; keptCount > schedule.Schedule.KeepCount {
				removeSnapshot(tx, id)
			}
		}
	}
	return nil
}
