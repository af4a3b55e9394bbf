package mirror

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/mirror/familycopy"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// measurementConcurrency bounds the tasks that GetStatus measures at once.
const measurementConcurrency = 64

// Status describes a mirror, whether or not a worker is running.
type Status struct {
	Path string `json:"path"`
	// State is "not_started", "current", "behind" or "stopped".
	State string `json:"state"`
	// PositionTime is that of the source's revision which the destination shows. It is zero before the first step.
	PositionTime time.Time `json:"position_time,omitzero"`
	// LagSeconds is the age of the oldest change or snapshot that the destination lacks.
	LagSeconds float64 `json:"lag_seconds"`
	// PendingBytes is what the mirror has yet to send. It is nil if the source does not answer.
	PendingBytes *int64 `json:"pending_bytes"`
	// ForeignPath is the first path that another writer has changed in the destination.
	ForeignPath string `json:"foreign_path,omitempty"`
	// SourceError tells why PendingBytes is nil. LagSeconds is then the age of the position.
	SourceError string `json:"source_error,omitempty"`
}

// GetStatus changes neither cluster. It reads the tree nodes of what is pending, and no file data.
func (m *Mirror) GetStatus(ctx context.Context) (Status, error) {
	status := Status{Path: m.options.Path, State: "behind"}
	if err := m.destination.requireLevel(ctx); err != nil {
		return status, err
	}
	state, err := m.readState(ctx)
	if err != nil {
		return status, err
	}
	if state.Position.Revision != 0 {
		status.PositionTime = time.Unix(0, state.Position.Time)
	}
	if state.Generation != 0 && state.SourceCluster != m.source.id {
		return status, m.attachDestination(ctx, state, 0)
	}
	if err := m.measureBacklog(ctx, state, &status); errcode.IsTransient(err) && state.Generation != 0 {
		status.LagSeconds = m.scheduler.WallTime().Sub(time.Unix(0, state.Position.Time)).Seconds()
		status.SourceError = err.Error()
	} else if err != nil {
		return status, err
	}
	switch status.ForeignPath = state.ForeignPath; {
	case state.Generation == 0:
		status.State = "not_started"
	case state.ForeignPath != "":
		status.State = "stopped"
	case status.LagSeconds == 0:
		status.State = "current"
	}
	return status, nil
}

func (m *Mirror) measureBacklog(ctx context.Context, state *protocol.MirrorState, status *Status) error {
	present, err := m.connectClusters(ctx)
	if err != nil {
		return err
	}
	state.Position.Time = cmp.Or(state.Position.Time, m.createdTime)
	changes, err := m.readBacklog(ctx, state)
	if err != nil {
		return err
	}
	snapshots, err := m.surveySnapshots(ctx, state)
	if err != nil {
		return err
	}
	present.View = nil
	state.Target, state.Snapshots = present, snapshots.missing
	planned, err := m.planPendingStep(ctx, state)
	if err != nil {
		return err
	}
	defer planned.releasePins()
	oldestTime := changes.now
	// An expired log tells nothing, so the plan decides whether anything has changed.
	for _, pair := range planned.pairs {
		if changes.firstTime != 0 && pair.isDifference() {
			oldestTime = min(changes.firstTime, changes.now-1)
		}
	}
	for _, missing := range state.Snapshots {
		oldestTime = min(oldestTime, missing.CreatedTime)
	}
	status.LagSeconds = time.Duration(changes.now - oldestTime).Seconds()
	pendingBytes, err := planned.countPendingBytes(ctx)
	if err == nil {
		status.PendingBytes = &pendingBytes
	}
	return err
}

// planPendingStep is planStep that reads the position again if a running mirror has removed it meanwhile, and otherwise
// does without it. It drops the snapshots that it cannot read.
func (m *Mirror) planPendingStep(ctx context.Context, state *protocol.MirrorState) (*step, error) {
	for {
		planned, err := m.planStep(ctx, state)
		failure, _ := errors.AsType[*viewError](err)
		if failure == nil {
			return planned, err
		}
		if !proto.Equal(failure.view, state.Position.View) {
			state.Snapshots = slices.DeleteFunc(state.Snapshots, func(snapshot *protocol.MirrorSnapshot) bool {
				return snapshot.SourceId == failure.view.Snapshot
			})
			continue
		}
		current, err := m.readState(ctx)
		if err != nil {
			return nil, err
		}
		if current.Position.Revision == state.Position.Revision {
			current.Position.View = nil
		}
		state.Position = current.Position
	}
}

func (s *step) countPendingBytes(ctx context.Context) (int64, error) {
	var total atomic.Int64
	group := sched.NewGroup(s.scheduler, measurementConcurrency)
	// A part counts with its whole.
	tasks := s.bundleFamilies(s.families)
	for index := 0; index < len(tasks) && group.Err() == nil; index++ {
		group.Go(func() error {
			transfers, _, err := s.prepareTransfers(ctx, tasks[index], false)
			for _, transfer := range transfers {
				if err != nil {
					break
				}
				var plan *familycopy.Plan
				if plan, err = s.copier.PlanCopy(ctx, transfer.groups); err == nil {
					total.Add(plan.CountBytes())
				}
			}
			return err
		})
	}
	err := group.Wait()
	return total.Load(), err
}

// Statistics describe one worker since its start.
type Statistics struct {
	// SentBytes counts one copy of each block.
	SentBytes int64 `json:"sent_bytes"`
	// StepCount counts the steps that this worker has published, and FailureCount its retries.
	StepCount    int64 `json:"step_count"`
	FailureCount int64 `json:"failure_count"`
	// ClaimedBytes is what the worker's running tasks have yet to send.
	ClaimedBytes int64 `json:"-"`
	// Lag is the time since the destination was last known to be current. It is 0 until the first answer of that.
	Lag time.Duration `json:"-"`
}

// GetStatistics makes no request.
func (m *Mirror) GetStatistics() Statistics {
	statistics := Statistics{
		SentBytes: int64(m.destination.blocks.Statistics().UploadedBytes), StepCount: m.stepCount.Load(),
		FailureCount: m.failureCount.Load(), ClaimedBytes: m.pendingBytes.Load(),
	}
	if currentTime := m.currentTime.Load(); currentTime != 0 {
		statistics.Lag = max(m.scheduler.WallTime().Sub(time.Unix(0, currentTime)), 0)
	}
	return statistics
}
