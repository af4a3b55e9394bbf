package content

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// batchNodeLoader also loads the nodes of a put that has not been sent.
type batchNodeLoader struct {
	tree.Loader
	added map[block.Pointer]tree.Node
}

func (l batchNodeLoader) LoadNode(
	ctx context.Context, family block.FamilyID, pointer block.Pointer,
) (tree.Node, error) {
	if node, isAdded := l.added[pointer]; isAdded {
		return node, nil
	}
	return l.Loader.LoadNode(ctx, family, pointer)
}

// FlushVersions replaces Flush. It uploads, in one put, the nodes of the version after each of patches, and returns
// their roots. patches are all that Apply has accepted, in that order, and none changes the size.
func (f *Fold) FlushVersions(ctx context.Context, patches []*protocol.MergeRequest) (roots []*protocol.Root, _ error) {
	upload, family := f.draft.upload, f.current.Family
	err := upload.Put(ctx, family, func(batch *blockio.Batch) error {
		loader := batchNodeLoader{f.current.Loader, map[block.Pointer]tree.Node{}}
		version := tree.Tree{Root: f.current.Root, Loader: loader}
		roots = nil
		for _, patch := range patches {
			edit := tree.Edit{KeepCount: tree.KeepAll, Size: version.Size, IsNodeLost: func(pointer block.Pointer) bool {
				_, isAdded := loader.added[pointer]
				return !isAdded && !upload.HasIntactCopy(ctx, family, pointer)
			}}
			changes, err := f.decodePatch(version.Root, patch)
			if err != nil {
				return err
			}
			for _, change := range changes {
				edit.Changes = append(edit.Changes, tree.Entry{Index: change.Index, Slot: change.New})
			}
			version.Root, err = version.Apply(ctx, edit, func(node tree.Node) block.Pointer {
				pointer := batch.AddNode(node)
				loader.added[pointer] = node
				return pointer
			})
			if err != nil {
				return err
			}
			roots = append(roots, version.Encode())
		}
		return nil
	})
	return roots, err
}
