package cowstore

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// Snapshot describes an immutable, named copy of a directory as of one instant.
type Snapshot struct {
	// ID is unique in the cluster, and differs from every inode and version.
	ID uint64 `json:"id"`
	// Path follows the directory's renames, and stays its last one after a deletion or a rollback.
	Path        string    `json:"path"`
	Name        string    `json:"name"`
	CreatedTime time.Time `json:"created_time"`
	User        string    `json:"user"`
	// ExpiryTime is zero if the snapshot does not expire. Expiry may be later by two epochs, and by any outage.
	ExpiryTime time.Time `json:"expiry_time,omitzero"`
	// HeldBytes is an upper bound on the file data that only snapshots still hold. Data that several of them hold counts
	// for one.
	HeldBytes   int64 `json:"held_bytes"`
	IsScheduled bool  `json:"scheduled"`
}

// SnapshotOptions modify CreateSnapshot.
type SnapshotOptions struct {
	// Lifetime, unless it is 0, is the time after which the snapshot is removed. Without a write grant for the whole
	// directory, it is required and at most 7 days.
	Lifetime time.Duration
}

// CreateSnapshot takes a snapshot of directory, in constant time. name is a valid file name, and one that directory has
// already is ErrConflict. It has the same three outcomes as Transaction.Commit.
func (c *Client) CreateSnapshot(
	ctx context.Context, directory, name string, options SnapshotOptions,
) (Snapshot, error) {
	path, err := limits.CleanEntryPath(directory)
	if err := cmp.Or(err, limits.CheckSnapshotName(name)); err != nil {
		return Snapshot{}, err
	}
	created, err := c.changeSnapshots(ctx, path, func(attempt *protocol.Attempt) (*protocol.CommitResult, error) {
		return catalogclient.CallMutation(ctx, c.catalog, protocol.CreateSnapshot,
			&protocol.CreateSnapshotRequest{Attempt: attempt, Path: path, Name: name, Lifetime: int64(options.Lifetime)})
	})
	if err != nil {
		return Snapshot{}, err
	}
	snapshot := Snapshot{
		ID: uint64(created.Version), Path: created.Path, Name: name, CreatedTime: created.CommitTime, User: created.Author,
	}
	if options.Lifetime != 0 {
		snapshot.ExpiryTime = snapshot.CreatedTime.Add(options.Lifetime)
	}
	return snapshot, nil
}

// RemoveSnapshot removes a snapshot of directory, which may have been deleted. Only its user or an administrator may.
// Its open Views stay readable. It has the same three outcomes as Transaction.Commit.
func (c *Client) RemoveSnapshot(ctx context.Context, directory, name string) error {
	path, err := limits.CleanEntryPath(directory)
	if err := cmp.Or(err, limits.CheckSnapshotName(name)); err != nil {
		return err
	}
	_, err = c.changeSnapshots(ctx, path, func(attempt *protocol.Attempt) (*protocol.CommitResult, error) {
		return catalogclient.CallMutation(ctx, c.catalog, protocol.RemoveSnapshot,
			&protocol.RemoveSnapshotRequest{Attempt: attempt, Path: path, Name: name})
	})
	return err
}

// changeSnapshots sends one request in a transaction of its own, and returns the file of its result.
func (c *Client) changeSnapshots(
	ctx context.Context, path string, send func(*protocol.Attempt) (*protocol.CommitResult, error),
) (FileInfo, error) {
	transaction, err := c.session.Begin(ctx)
	if err != nil {
		return FileInfo{}, err
	}
	defer transaction.Abandon()
	result, err := transaction.SubmitAttempt(func(request *protocol.CommitRequest) (*protocol.CommitResult, error) {
		return send(request.Attempt)
	})
	decoded, err := decodeOutcome(TransactionID(transaction.ID), path, result, err)
	if err != nil {
		return FileInfo{}, c.explainMissingLevel(ctx, err, "a snapshot")
	}
	return decoded.Files[0], nil
}

// explainMissingLevel names feature level 3 if a replica of v0.3.0 has caused err by not knowing a method.
func (c *Client) explainMissingLevel(ctx context.Context, err error, subject string) error {
	if errors.Is(err, errcode.UnsupportedVersion) {
		if level, levelError := c.session.GetFeatureLevel(ctx); levelError == nil {
			return cmp.Or(level.Require(feature.Level3, subject), err)
		}
	}
	return err
}

// ListSnapshots iterates over the snapshots of directory and of those below it, by path and then oldest first. An error
// ends the iteration.
func (c *Client) ListSnapshots(ctx context.Context, directory string) iter.Seq2[Snapshot, error] {
	return c.listSnapshots(ctx, directory, false)
}

// ListCoveringSnapshots is ListSnapshots for the snapshots of path and of its ancestors, from "/" down. Of several with
// one name, OpenSnapshot selects the last. path need not exist, in them or now.
func (c *Client) ListCoveringSnapshots(ctx context.Context, path string) iter.Seq2[Snapshot, error] {
	return c.listSnapshots(ctx, path, true)
}

func (c *Client) listSnapshots(ctx context.Context, path string, selectsAncestors bool) iter.Seq2[Snapshot, error] {
	return iteratePages(func(token []byte) ([]Snapshot, []byte, error) {
		page, err := catalogclient.Call(ctx, c.catalog, protocol.ListSnapshots,
			&protocol.ListSnapshotsRequest{Path: path, PageToken: token, SelectsAncestors: selectsAncestors})
		return decodeAll(page.GetSnapshots(), decodeSnapshot), page.GetNextPageToken(),
			c.explainMissingLevel(ctx, err, "a snapshot")
	})
}

func decodeSnapshot(encoded *protocol.Snapshot) Snapshot {
	snapshot := Snapshot{
		ID: encoded.Id, Path: encoded.Path, Name: encoded.Name, CreatedTime: time.Unix(0, encoded.CreatedTime),
		User: encoded.User, HeldBytes: int64(encoded.HeldBytes), IsScheduled: encoded.IsScheduled,
	}
	if encoded.ExpiryTime != 0 {
		snapshot.ExpiryTime = time.Unix(0, encoded.ExpiryTime)
	}
	return snapshot
}
