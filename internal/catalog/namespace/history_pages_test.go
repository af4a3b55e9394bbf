package namespace

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestHistoryPageFailsAfterARenameAndIsEmptyAfterTheRetention(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	first := alice.requireCommit(newCreate("/log", 1))
	alice.requireCommit(newPatch("/log", first, 2), newRename("/log", "/log.1"))
	request := &protocol.ListRequest{Path: "/log", PageToken: binary.AppendUvarint(nil, first.Version)}
	_, err := alice.ListHistory(alice.ctx, request)
	require.ErrorIs(t, err, errcode.NotFound)

	alice.advanceEpochs(purgeEpochs, alice)
	page, err := alice.ListHistory(alice.ctx, request)
	require.NoError(t, err)
	require.Empty(t, page.Files)
}
