package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func FuzzDecodeSelection(f *testing.F) {
	content := make([]byte, 100)
	pointer := block.NewPointer(block.ID{Transaction: 1, Partition: 1}, content)
	for _, visible := range []block.Range{pointer.GetWholeRange(), pointer.DeriveRange(block.Span{Length: 50})} {
		for _, span := range []block.Span{visible.Span, {Offset: 10, Length: 5}, {Offset: 10, Length: 1<<32 - 1}, {}} {
			encoded, err := proto.Marshal(protocol.NewGetBlockRequest(1, block.SelectSpan(1, visible, span)))
			require.NoError(f, err)
			f.Add(encoded)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var request protocol.GetBlockRequest
		if proto.Unmarshal(encoded, &request) != nil {
			return
		}
		selection, err := request.DecodeSelection()
		if err != nil {
			require.ErrorIs(t, err, errcode.InvalidArgument)
		} else if pointer.Authorize(selection.Ranges, selection.Spans) == nil {
			require.Len(t, block.ExtractSpans(content, 0, selection.Spans), selection.GetLength())
		}
	})
}
