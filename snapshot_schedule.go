package cowstore

import (
	"context"
	"iter"
	"math"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// SnapshotSchedule describes a result of ScheduleSnapshots.
type SnapshotSchedule struct {
	Path      string        `json:"path"`
	Interval  time.Duration `json:"interval_ns"`
	KeepCount int           `json:"keep"`
	User      string        `json:"user"`
	// LastError says why the last snapshot could not be taken, or is empty.
	LastError string `json:"last_error,omitempty"`
}

// ScheduleSnapshots makes the cluster take a snapshot of directory now and after each interval, in the client's name,
// and keep the newest keepCount of those. The schedule stays at the path if the directory moves. It needs a write
// grant, and only its user or an administrator may replace it. It has the same three outcomes as Transaction.Commit.
func (c *Client) ScheduleSnapshots(ctx context.Context, directory string, interval time.Duration, keepCount int) error {
	if interval <= 0 || keepCount <= 0 || keepCount > math.MaxInt32 {
		return errcode.InvalidArgument.Errorf("a schedule's interval=%s and keep count=%d must be positive",
			interval, keepCount)
	}
	return c.setSchedule(ctx, directory, interval, uint32(keepCount))
}

// DisableSnapshotSchedule removes the schedule of directory, and keeps its snapshots.
func (c *Client) DisableSnapshotSchedule(ctx context.Context, directory string) error {
	return c.setSchedule(ctx, directory, 0, 0)
}

func (c *Client) setSchedule(ctx context.Context, directory string, interval time.Duration, keepCount uint32) error {
	path, err := limits.CleanEntryPath(directory)
	if err != nil {
		return err
	}
	schedule := &protocol.SnapshotSchedule{Path: path, Interval: int64(interval), KeepCount: keepCount}
	_, err = c.changeSnapshots(ctx, path, func(attempt *protocol.Attempt) (*protocol.CommitResult, error) {
		return catalogclient.CallMutation(ctx, c.catalog, protocol.ScheduleSnapshots,
			&protocol.ScheduleSnapshotsRequest{Attempt: attempt, Schedule: schedule})
	})
	return err
}

// ListSnapshotSchedules iterates over the schedules at and below path. An error ends the iteration.
func (c *Client) ListSnapshotSchedules(ctx context.Context, path string) iter.Seq2[SnapshotSchedule, error] {
	return iteratePages(func(token []byte) ([]SnapshotSchedule, []byte, error) {
		page, err := catalogclient.Call(ctx, c.catalog, protocol.ListSnapshotSchedules,
			&protocol.ListSnapshotsRequest{Path: path, PageToken: token})
		return decodeAll(page.GetSchedules(), func(encoded *protocol.SnapshotSchedule) SnapshotSchedule {
			return SnapshotSchedule{
				Path: encoded.Path, Interval: time.Duration(encoded.Interval), KeepCount: int(encoded.KeepCount),
				User: encoded.User, LastError: encoded.LastError,
			}
		}), page.GetNextPageToken(), c.explainMissingLevel(ctx, err, "a snapshot")
	})
}
