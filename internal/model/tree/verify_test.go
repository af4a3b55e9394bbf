package tree

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

type failingLoader struct{ err error }

func (l failingLoader) LoadNode(context.Context, block.FamilyID, block.Pointer) (Node, error) {
	return Node{}, l.err
}

func TestIntactTreeIsVerifiedAgainstADamagedBase(t *testing.T) {
	store := &memoryStore{}
	base, replacement := store.buildDenseTree(t, 4, 40), store.buildDenseTree(t, 4, 41)
	base.Loader = failingLoader{errcode.Corrupt}
	require.NoError(t, replacement.VerifyNodes(t.Context(), sched.System, base))
	replacement.Loader = base.Loader
	require.ErrorIs(t, replacement.VerifyNodes(t.Context(), sched.System, base), errcode.Corrupt)
}
