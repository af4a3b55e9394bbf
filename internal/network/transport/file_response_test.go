package transport

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestFileResponseHasTheRangeOrFails(t *testing.T) {
	const offset, runLength, gapLength = 77, 50_000, 4
	content, path := make([]byte, 9<<20), filepath.Join(t.TempDir(), "segment")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	stored := bytes.Join(slices.Collect(slices.Chunk(content[offset:], runLength)), make([]byte, gapLength))
	require.NoError(t, os.WriteFile(path, slices.Concat(content[:offset], stored), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()

	readMethod := rpc.NewMethod[protocol.Attempt, protocol.Empty](9, "Read", rpc.RoleUser)
	released := make(chan struct{}, 1)
	attachRange := func(ctx context.Context, length *protocol.Attempt) (*protocol.Empty, error) {
		responder, _ := rpc.GetResponder(ctx)
		responder.AttachFile(&buffer.FileRange{
			Descriptor: int(file.Fd()), Offset: offset, Length: int(length.Number), Release: func() { released <- struct{}{} },
			RunLength: runLength, GapLength: gapLength,
		})
		return nil, nil
	}
	for _, secure := range []bool{false, true} {
		server := startServer(t, secure, func(mux *rpc.Mux) { rpc.Handle(mux, readMethod, attachRange) })
		client := server.newClient(t, artist, "test")
		for _, length := range []int{1, 8<<20 + 5, len(content), fileChunkSize} {
			_, payload, err := readMethod.CallWithPayload(t.Context(), client, server.address,
				&protocol.Attempt{Number: uint32(length)}, nil)
			<-released
			if offset+length > len(content) {
				require.ErrorIs(t, err, errcode.NoResponse)
				continue
			}
			require.NoError(t, err)
			require.Equal(t, content[offset:offset+length], payload.Bytes)
		}
	}
}
