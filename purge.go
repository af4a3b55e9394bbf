package cowstore

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// PurgeResult describes what Purge has erased.
type PurgeResult struct {
	Path         string `json:"path"`
	VersionCount uint64 `json:"version_count"`
	// LogicalBytes is the sum of the versions' sizes. They may share blocks.
	LogicalBytes uint64 `json:"logical_bytes"`
	// Snapshots still hold some of those versions, or other content that path had and no longer has.
	Snapshots []Snapshot `json:"snapshots"`
}

// Purge ends the retention of the earlier and deleted versions at and below path, for good. Only an administrator may
// call it. After an error, the result counts what is known to be erased, and a further call continues.
func (c *Client) Purge(ctx context.Context, path string) (PurgeResult, error) {
	path, err := limits.CleanPath(path)
	if err != nil {
		return PurgeResult{}, err
	}
	result := PurgeResult{Path: path, Snapshots: []Snapshot{}}
	purgeError := c.purgePages(ctx, &result)
	if purgeError != nil && !errors.Is(purgeError, errcode.NotFound) {
		return result, c.explainMissingLevel(ctx, purgeError, "purging a path")
	}
	if err := c.addContentHolders(ctx, &result); err != nil || len(result.Snapshots) > 0 {
		return result, err
	}
	return result, purgeError
}

func (c *Client) purgePages(ctx context.Context, result *PurgeResult) error {
	for request := (&protocol.PurgeRequest{Path: result.Path, Run: c.options.scheduler.Uint64()}); ; {
		page, err := catalogclient.CallMutation(ctx, c.catalog, protocol.Purge, request)
		if err != nil {
			return err
		}
		result.VersionCount, result.LogicalBytes = page.VersionCount, page.LogicalBytes
		if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
			result.Snapshots = decodeAll(page.Holders, decodeSnapshot)
			return nil
		}
	}
}

// addContentHolders adds the snapshots that hold what had already passed the retention period, and sorts them all.
func (c *Client) addContentHolders(ctx context.Context, result *PurgeResult) error {
	isKnown := map[uint64]bool{}
	for _, holder := range result.Snapshots {
		isKnown[holder.ID] = true
	}
	var candidates []Snapshot
	for _, listing := range []iter.Seq2[Snapshot, error]{
		c.ListCoveringSnapshots(ctx, result.Path), c.ListSnapshots(ctx, result.Path),
	} {
		for snapshot, err := range listing {
			if err != nil && !errors.Is(err, errcode.NotFound) && !errors.Is(err, errcode.NotDirectory) {
				return err
			}
			if err == nil && !isKnown[snapshot.ID] {
				isKnown[snapshot.ID], candidates = true, append(candidates, snapshot)
			}
		}
	}
	group, isHolder := sched.NewGroup(c.options.scheduler, comparisonConcurrency), make([]bool, len(candidates))
	for index, candidate := range candidates {
		group.Go(func() (err error) {
			isHolder[index], err = c.hasDroppedContent(ctx, candidate, result.Path)
			return err
		})
	}
	err := group.Wait()
	for index, candidate := range candidates {
		if isHolder[index] {
			result.Snapshots = append(result.Snapshots, candidate)
		}
	}
	slices.SortFunc(result.Snapshots, func(a, b Snapshot) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.ID, b.ID))
	})
	return err
}

// hasDroppedContent reports whether snapshot has a file at or below path whose content is no longer there.
func (c *Client) hasDroppedContent(ctx context.Context, snapshot Snapshot, path string) (bool, error) {
	view := &protocol.View{Snapshot: snapshot.ID, Path: snapshot.Path}
	root := max(path, snapshot.Path) // The longer of the two is below the other.
	for difference, err := range iteratePages(func(token []byte) ([]*protocol.Difference, []byte, error) {
		page, err := c.readDiffPage(ctx, view, root, root, token)
		return page.GetDifferences(), page.GetNextPageToken(), err
	}) {
		if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Stale) {
			break
		}
		if err != nil || difference.DropsContent {
			return err == nil, err
		}
	}
	return false, nil
}
