package content

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func TestResumableWriterKeepsEveryAcceptedByte(t *testing.T) {
	checkProperty(t, func(t *rapid.T, h *harness) {
		h.IsResumable = true
		base := h.drawSuccessor(t, h.drawEmptyVersion(t))
		writer, model := h.openWriter(base.root), base.model
		defer func() { writer.Close() }()
		for range rapid.IntRange(1, 4).Draw(t, "outage_count") {
			model = applyMutations(model, h.mutateWriter(t, writer, base.model))

			h.setFaults(blocklayer.Fault{Err: errcode.Unreachable})
			offset, content := drawOffset(t, 40), h.generateBytes(max(1, drawOffset(t, 12)))
			count, writeError := writer.WriteAt(ctx, content, int64(offset))
			if count > 0 {
				model = applyMutations(model, mutation{offset, content[:count]})
			}
			_, flushError := writer.Flush(ctx)
			for _, err := range []error{writeError, flushError} {
				require.True(t, err == nil || errcode.IsTransient(err), "error: %v", err)
			}
			h.setFaults(blocklayer.Fault{})

			if rapid.Bool().Draw(t, "changes_transaction") {
				target := h.openWriter(base.root)
				require.NoError(t, writer.CopyPatch(ctx, target))
				writer.Close()
				writer = target
			}
		}
		h.requireContent(model, h.flush(writer))
	})
}
