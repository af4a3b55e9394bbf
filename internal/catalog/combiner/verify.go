package combiner

import (
	"cmp"
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// VerifyTree implements namespace.Options.VerifyTree with the combiner's connections and cache.
func (s *Service) VerifyTree(ctx context.Context, base, root *protocol.Root) error {
	term, err := s.getLeader(ctx)
	if err != nil {
		return err
	}
	oldRoot, oldError := tree.DecodeRoot(base)
	newRoot, newError := tree.DecodeRoot(root)
	if err := cmp.Or(oldError, newError); err != nil {
		return errcode.Corrupt.Errorf("%s", err.Error())
	}
	return tree.Tree{Root: newRoot, Loader: term.blocks}.VerifyNodes(ctx, tree.Tree{Root: oldRoot, Loader: term.blocks})
}
