package namespace

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (f *fixture) requireNoSnapshotRows() {
	f.t.Helper()
	require.Zero(f.t, countRows(f, snapshots))
	require.Zero(f.t, countRows(f, snapshotRoots))
	require.Zero(f.t, countRows(f, snapshotDirectories))
	require.Zero(f.t, countRows(f, snapshotPaths))
	require.Zero(f.t, countRows(f, snapshotNames))
	require.Zero(f.t, countRows(f, snapshotSummary))
	require.Zero(f.t, countRows(f, heldRows))
	require.Zero(f.t, countRows(f, heldVersions))
	require.Equal(f.t, countRows(f, purgeTotals), countRows(f, expiryQueue.tasks))
}

// tryCreateSnapshot returns the snapshot's ID, or the refusal.
func (c *client) tryCreateSnapshot(path, name string, lifetime time.Duration) (uint64, error) {
	result, err := c.CreateSnapshot(c.ctx,
		&protocol.CreateSnapshotRequest{Attempt: c.newAttempt(), Path: path, Name: name, Lifetime: int64(lifetime)})
	if err != nil {
		return 0, err
	}
	if result.Refusal != nil {
		return 0, result.Refusal.Decode()
	}
	return result.Files[0].Version, nil
}

// createSnapshot returns the view of the new snapshot.
func (c *client) createSnapshot(path, name string) *protocol.View {
	c.t.Helper()
	_, err := c.tryCreateSnapshot(path, name, 0)
	require.NoError(c.t, err)
	view, err := c.openSnapshot(path, name)
	require.NoError(c.t, err)
	return view
}

func (c *client) openSnapshot(path, name string) (*protocol.View, error) {
	response, err := c.OpenView(c.ctx, &protocol.OpenViewRequest{Path: path, SnapshotName: name})
	return response.GetView(), err
}

func (c *client) removeSnapshot(path, name string) error {
	result, err := c.RemoveSnapshot(c.ctx,
		&protocol.RemoveSnapshotRequest{Attempt: c.newAttempt(), Path: path, Name: name})
	require.NoError(c.t, err)
	return result.Refusal.Decode()
}

func (c *client) listSnapshots(request *protocol.ListSnapshotsRequest) (listed []*protocol.Snapshot) {
	for {
		page, err := c.ListSnapshots(c.ctx, request)
		require.NoError(c.t, err)
		if listed, request.PageToken = append(listed, page.Snapshots...), page.NextPageToken; len(request.PageToken) == 0 {
			return listed
		}
	}
}

// readView adds the descendants of directory that ctx's peer may see to tree.
func (f *fixture) readView(ctx context.Context, view *protocol.View, directory string, tree treeCopy) treeCopy {
	for request := (&protocol.ListRequest{Path: directory, View: view}); ; {
		page, err := f.ListDirectory(ctx, request)
		require.NoError(f.t, err)
		for _, file := range page.Files {
			if tree[file.Path] = file; file.Type == directoryType {
				f.readView(ctx, view, file.Path, tree)
			}
		}
		if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
			return tree
		}
	}
}

// readDiff compares root in view with root now, from token on.
func (c *client) readDiff(
	view *protocol.View, root string, token []byte, bounds diffBounds,
) (differences []*protocol.Difference) {
	for request := (&protocol.DiffTreesRequest{View: view, OldPath: root, Path: root, PageToken: token}); ; {
		page := query(c.fixture, func(reader state.Reader) *protocol.DifferencePage {
			page, err := readDiffPage(reader, access.LoadPermissions(reader, rpc.GetPeer(c.ctx)), request, bounds)
			require.NoError(c.t, err)
			return page
		})
		differences, request.PageToken = append(differences, page.Differences...), page.NextPageToken
		if len(request.PageToken) == 0 {
			return differences
		}
	}
}

func formatDifferences(differences []*protocol.Difference) (lines []string) {
	for _, difference := range differences {
		lines = append(lines, strings.TrimSpace(fmt.Sprint(difference.Kind, " ", difference.Path, " ", difference.OldPath)))
	}
	return lines
}
