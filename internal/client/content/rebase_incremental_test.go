package content

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (h *harness) requireIncrementalRebase(writer *Writer, base *protocol.Root, expected ...[]byte) {
	defer writer.Close()
	rebased, err := writer.RebaseIncrementally(ctx, base)
	require.NoError(h.t, err)
	defer rebased.Close()
	h.requireContent(slices.Concat(expected...), h.flush(rebased))
}

func TestIncrementalRebaseKeepsNoNodeThatWasRecreatedWithEqualSlots(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	hole, data := make([]byte, testBlockSize), h.generateBytes(7*testBlockSize)
	base := h.createFile(slices.Concat(hole, data))
	writer := h.openWriter(base)
	h.writeAt(writer, data, 8*testBlockSize)
	h.requireIncrementalRebase(writer, h.patchFile(h.patchFile(base, data[:9], 0), hole, 0), hole, data, data)
}

func TestIncrementalRebaseKeepsNoBlockThatWasReusedFromAChangedSlot(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	head, replacement := h.generateBytes(4*testBlockSize), h.generateBytes(4*testBlockSize)
	base := h.createFile(slices.Concat(head, h.generateBytes(len(head))))
	writer := h.openWriter(base)
	require.NoError(t, writer.Truncate(ctx, int64(len(head))))
	h.writeAt(writer, head, int64(len(head)))
	h.requireIncrementalRebase(writer, h.patchFile(base, replacement, 0), replacement, head)
}
