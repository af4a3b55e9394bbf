package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// A large file of a family that the destination lacks is staged in parts, so that several workers share it and a kill
// repeats little. A part is a subtree, staged as a file of its own. An empty seed file gives all parts one family.

// defaultPartSize bounds a part. It is one leaf of 4 MiB blocks.
const defaultPartSize = 1 << 30

// splitLargeFiles gives parts to the largest content of each family without references, if that is above partSize.
func (s *step) splitLargeFiles(ctx context.Context, families [][]*fileContent) error {
	group := sched.NewGroup(s.scheduler, comparisonConcurrency)
	for _, family := range families {
		largest := slices.MaxFunc(family, func(a, b *fileContent) int { return cmp.Compare(a.root.Size, b.root.Size) })
		hasRelatives := slices.ContainsFunc(family, func(needed *fileContent) bool { return needed.relatives != nil })
		if largest.root.Size > s.partSize && !hasRelatives && len(s.contents.members[largest.root.Family]) == 0 {
			group.Go(func() error { return s.listParts(ctx, largest) })
		}
	}
	return group.Wait()
}

func (s *step) listParts(ctx context.Context, whole *fileContent) error {
	part, partLevel := whole.root, 1
	part.Size = int64(part.BlockSize) * int64(part.Fanout)
	for ; part.Size*int64(part.Fanout) <= s.partSize; partLevel++ {
		part.Size *= int64(part.Fanout)
	}
	if whole.root.Size <= part.Size {
		return nil
	}
	source := tree.Tree{Root: whole.root, Loader: s.source.blocks}
	err := source.Walk(ctx, func(node block.Range, level int) (descend bool, _ error) {
		if level == partLevel {
			part.Pointer = node.GetPointer()
			whole.parts = append(whole.parts, &fileContent{root: part, path: whole.path, isPart: true})
		}
		return level > partLevel, nil
	})
	if err != nil {
		return describeFileError(whole.path, err)
	}
	return nil
}

func (m *Mirror) getSeedPath(family block.FamilyID) string {
	return path.Join(m.stepPath, "contents", fmt.Sprintf("%x", uint64(family)))
}

// createSeed succeeds also if another worker has been first.
func (s *step) createSeed(ctx context.Context, generation uint64, part tree.Root) error {
	seedPath := s.getSeedPath(part.Family)
	if seed, err := s.destinationTree.findPath(ctx, seedPath); seed != nil || err != nil {
		return err
	}
	transaction, err := s.destination.session.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Abandon()
	empty := tree.Root{BlockSize: part.BlockSize, Fanout: part.Fanout}
	if empty.Family, err = transaction.AllocateFamily(); err != nil {
		return err
	}
	write := &protocol.Operation{Path: seedPath, Kind: &protocol.Operation_Write{Write: newWrite(empty.Encode(), nil)}}
	update := &protocol.MirrorUpdate{Generation: generation}
	_, err = s.commitTransaction(ctx, transaction, []*protocol.Operation{write}, update)
	if errors.Is(err, errOperationConflict) {
		return nil
	}
	return err
}
