package cowstore

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// comparisonConcurrency bounds the files or snapshots that one call compares at once.
const comparisonConcurrency = 16

// Difference is one entry in which two trees differ. Each entry below an added or removed directory has its own. A
// renamed directory has one, followed by what has changed inside it.
type Difference struct {
	// Path is in the new tree, or for a removed entry in the old one.
	Path string `json:"path"`
	// Change is never ChangeAttributes: another mode or extended attribute is ChangeModified. Times are not compared. A
	// file that is both renamed and modified has two Differences.
	Change ChangeOperation `json:"change"`
	// OldPath is the source of a rename, in the old tree.
	OldPath string   `json:"old_path,omitempty"`
	Type    FileType `json:"type"`
}

var differenceOperations = map[protocol.Difference_Kind]ChangeOperation{
	protocol.Difference_ADDED: ChangeAdded, protocol.Difference_MODIFIED: ChangeModified,
	protocol.Difference_REMOVED: ChangeRemoved, protocol.Difference_RENAMED: ChangeRenamed,
}

// DiffTrees iterates, parents first, over what turns the tree at oldPath into that at path. It reads both trees in the
// catalog, a page at a time, and no file data. It omits what the client may not read. An error ends the iteration.
func (c *Client) DiffTrees(ctx context.Context, oldPath, path string) iter.Seq2[Difference, error] {
	return c.diffTrees(ctx, c, nil, oldPath, path)
}

// DiffTrees is Client.DiffTrees from oldPath in the view to the current tree at path. If those are one directory, it
// reports renames, and takes time in proportion to the changes.
func (v *View) DiffTrees(ctx context.Context, oldPath, path string) iter.Seq2[Difference, error] {
	return v.client.diffTrees(ctx, v, v.encoded, oldPath, path)
}

func (c *Client) diffTrees(
	ctx context.Context, oldTree Tree, view *protocol.View, oldPath, path string,
) iter.Seq2[Difference, error] {
	return iteratePages(func(token []byte) ([]Difference, []byte, error) {
		page, err := c.readDiffPage(ctx, view, oldPath, path, token)
		if err != nil {
			return nil, nil, err
		}
		differences, err := c.dropIdenticalFiles(ctx, oldTree, page.Differences)
		return decodeAll(differences, decodeDifference), page.NextPageToken, err
	})
}

func (c *Client) readDiffPage(
	ctx context.Context, view *protocol.View, oldPath, path string, token []byte,
) (*protocol.DifferencePage, error) {
	oldPath, oldPathError := limits.CleanPath(oldPath)
	path, pathError := limits.CleanPath(path)
	if err := cmp.Or(oldPathError, pathError); err != nil {
		return nil, err
	}
	page, err := catalogclient.Call(ctx, c.catalog, protocol.DiffTrees,
		&protocol.DiffTreesRequest{View: view, OldPath: oldPath, Path: path, PageToken: token})
	return page, c.explainHistoryError(ctx, path, err, "comparing trees")
}

// dropIdenticalFiles compares the trees of the files that the catalog cannot tell apart.
func (c *Client) dropIdenticalFiles(
	ctx context.Context, oldTree Tree, differences []*protocol.Difference,
) ([]*protocol.Difference, error) {
	group := sched.NewGroup(c.options.scheduler, comparisonConcurrency)
	for index, difference := range differences {
		if !difference.MayBeIdentical {
			continue
		}
		group.Go(func() error {
			ranges, err := DiffFiles(ctx, oldTree, difference.OldPath, c, difference.Path)
			if difference.OldPath = ""; err == nil && len(ranges) == 0 {
				differences[index] = nil
			}
			if errcode.IsTransient(err) {
				return err
			}
			return nil // A file that has been purged or removed counts as modified.
		})
	}
	err := cmp.Or(group.Wait(), ctx.Err())
	return slices.DeleteFunc(differences, func(difference *protocol.Difference) bool { return difference == nil }), err
}

// DiffFiles opens two files, and returns the result of Reader.Diff.
func DiffFiles(ctx context.Context, oldTree Tree, oldPath string, tree Tree, path string) ([]Range, error) {
	old, err := oldTree.Open(ctx, oldPath)
	if err != nil {
		return nil, err
	}
	defer old.Close()
	current, err := tree.Open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer current.Close()
	return old.Diff(current)
}

func decodeDifference(encoded *protocol.Difference) Difference {
	return Difference{
		Path: encoded.Path, Change: differenceOperations[encoded.Kind], OldPath: encoded.OldPath,
		Type: decodeFileType(encoded.Type),
	}
}
