package simulation

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	scheduleInterval  = 2 * time.Hour
	scheduleKeepCount = 2
	// untilRotation is the retainUntil of a scheduled snapshot.
	untilRotation = time.Duration(math.MaxInt64)
)

// changeSchedule sets or disables a schedule, which may be another user's.
func (o *operation) changeSchedule() error {
	o.hasScheduledSnapshots = true
	directory := pickRandom(o.Random, workDirectory, workDirectory, o.pickShot())
	if o.DrawBool(0.2) {
		return o.library.DisableSnapshotSchedule(o.ctx, directory)
	}
	return o.library.ScheduleSnapshots(o.ctx, directory, scheduleInterval, scheduleKeepCount)
}

// removeScheduledSnapshots ends all schedules, whose snapshots would keep their space for ever.
func (o *operation) removeScheduledSnapshots() error {
	for schedule, err := range o.library.ListSnapshotSchedules(o.ctx, "/") {
		if err == nil {
			err = o.library.DisableSnapshotSchedule(o.ctx, schedule.Path)
		}
		if err != nil {
			return err
		}
	}
	for _, snapshot := range o.oracle.reference.listScheduledSnapshots() {
		if err := o.library.RemoveSnapshot(o.ctx, snapshot.Path, snapshot.Name); err != nil {
			return err
		}
	}
	return nil
}

// observeRotation records the snapshots that a RunSchedules entry has taken. It may have removed only those that
// scheduleKeepCount newer ones of one path and user replace.
func (s *snapshotOracle) observeRotation(logIndex uint64) {
	listed := s.reference.listScheduledSnapshots()
	var oldestKeptID uint64
	for _, taken := range listed {
		if s.records[taken.Id] != nil {
			continue
		}
		s.records[taken.Id] = &snapshotRecord{
			logIndex: logIndex, files: s.namespace.getCurrent().selectDirectory(taken.Path), retainUntil: untilRotation,
		}
		var keptIDs []uint64
		for _, other := range listed {
			if other.Path == taken.Path && other.User == taken.User {
				keptIDs = append(keptIDs, other.Id)
			}
		}
		if len(keptIDs) > scheduleKeepCount {
			s.Failf("the schedule of %s keeps the snapshots %v", taken.Path, keptIDs)
		} else if len(keptIDs) == scheduleKeepCount {
			oldestKeptID = max(oldestKeptID, slices.Min(keptIDs))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.records)) {
		isListed := slices.ContainsFunc(listed, func(snapshot *protocol.Snapshot) bool { return snapshot.Id == id })
		if record := s.records[id]; record.retainUntil == untilRotation && !isListed {
			if id > oldestKeptID {
				s.Failf("scheduled snapshot %d was removed before %d newer ones existed", id, scheduleKeepCount)
			}
			record.retainUntil = 0
			s.countEvent(eventSnapshotRotated)
		}
	}
}

func (r *reference) listScheduledSnapshots() (snapshots []*protocol.Snapshot) {
	request := &protocol.ListSnapshotsRequest{Path: "/"}
	for hasMore := true; hasMore; hasMore = len(request.PageToken) > 0 {
		page := mustSucceed(r.service.ListSnapshots(adminContext, request))
		snapshots, request.PageToken = append(snapshots, page.Snapshots...), page.NextPageToken
	}
	return slices.DeleteFunc(snapshots, func(snapshot *protocol.Snapshot) bool { return !snapshot.IsScheduled })
}
