package content

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

const testBlockSize = block.MinSize

var ctx = context.Background()

// harness is a Client on an in-memory cluster of six servers.
type harness struct {
	*Client
	t               require.TestingT
	cluster         *blocklayer.Cluster
	random          *rand.ChaCha8
	lastTransaction block.TransactionID
	// shiftCount counts the calls of showBase and drawSave.
	shiftCount int
}

type testingT interface {
	require.TestingT
	Cleanup(func())
}

func newHarness(t testingT, limits memoryLimits) *harness {
	cluster := blocklayer.Start(t, 6)
	client := newClientWithLimits(sched.System, cluster.NewClient(blockio.Options{}), limits)
	return &harness{Client: client, t: t, cluster: cluster, random: rand.NewChaCha8([32]byte{})}
}

// generateBytes returns random bytes, none of which is zero.
func (h *harness) generateBytes(length int) []byte {
	content := make([]byte, length)
	_, _ = h.random.Read(content)
	for i := range content {
		content[i] |= 1
	}
	return content
}

func (h *harness) beginUpload() *blockio.Upload {
	h.lastTransaction++
	return blocklayer.NewUpload(h.blocks, h.lastTransaction)
}

func (h *harness) newEmptyRoot(blockSize, fanout int) *protocol.Root {
	h.lastTransaction++
	return tree.Root{Family: block.FamilyID(h.lastTransaction), BlockSize: blockSize, Fanout: fanout}.Encode()
}

func (h *harness) openWriter(base *protocol.Root) *Writer {
	writer, err := h.NewWriter(h.beginUpload(), base)
	require.NoError(h.t, err)
	return writer
}

func (h *harness) openReader(root *protocol.Root) *Reader {
	reader, err := h.NewReader(root)
	require.NoError(h.t, err)
	return reader
}

func (h *harness) writeAt(writer *Writer, content []byte, offset int64) {
	count, err := writer.WriteAt(ctx, content, offset)
	require.NoError(h.t, err)
	require.Equal(h.t, len(content), count)
}

// flush also checks that the new tree references only blocks of its base and its own transaction.
func (h *harness) flush(writer *Writer) *protocol.Root {
	root, err := writer.Flush(ctx)
	require.NoError(h.t, err)
	h.requireProtected(root, writer.buffer.base.Encode(), writer.buffer.draft.upload.Transaction())
	return root
}

func (h *harness) patchFile(base *protocol.Root, content []byte, offset int64) *protocol.Root {
	writer := h.openWriter(base)
	defer writer.Close()
	h.writeAt(writer, content, offset)
	return h.flush(writer)
}

func (h *harness) createFile(content []byte) *protocol.Root {
	return h.patchFile(h.newEmptyRoot(testBlockSize, 4), content, 0)
}

func (h *harness) listReferences(root *protocol.Root) map[block.Key]bool {
	version, err := h.openTree(root)
	require.NoError(h.t, err)
	references := map[block.Key]bool{}
	require.NoError(h.t, version.Walk(ctx, func(visible block.Range, _ int) (bool, error) {
		references[block.Key{Family: version.Family, ID: visible.ID}] = true
		return true, nil
	}))
	return references
}

// requireProtected checks that each block of root is in base, or belongs to one of transactions and is stored under
// root's family on all members of its partition (R2, R5, R6).
func (h *harness) requireProtected(root, base *protocol.Root, transactions ...block.TransactionID) {
	require.Equal(h.t, base.Family, root.Family)
	h.requireValidSlices(root)
	inherited := h.listReferences(base)
	for key := range h.listReferences(root) {
		if inherited[key] {
			continue
		}
		require.Contains(h.t, transactions, key.Transaction)
		for _, member := range h.cluster.ListMembers(key.Partition) {
			require.NotNil(h.t, member.ReadBlock(key), "block %s on %s", key, member.Address)
		}
	}
}

// requireValidSlices checks the space and the blocks that root references, and that it reveals no overwritten byte.
func (h *harness) requireValidSlices(root *protocol.Root) {
	version, err := h.openTree(root)
	require.NoError(h.t, err)
	readBlock := func(id block.ID) []byte {
		return h.cluster.ListMembers(id.Partition)[0].ReadBlock(block.Key{Family: version.Family, ID: id})
	}
	lengths := map[block.ID]int{}
	for entry, err := range version.Entries(ctx, 0) {
		require.NoError(h.t, err)
		require.LessOrEqual(h.t, len(tree.GroupByBlock(entry.Slot.Slices)), maxSlotBlocks)
		lengths[entry.Slot.Pointer.ID] = int(entry.Slot.Pointer.Length)
		for _, slice := range entry.Slot.Slices {
			pointer := block.NewPointer(slice.ID, readBlock(slice.ID))
			require.Equal(h.t, pointer.DeriveRange(slice.Span), slice.Range)
			lengths[slice.ID] = int(pointer.Length)
		}
	}
	referencedBytes := 0
	for _, length := range lengths {
		referencedBytes += length
	}
	require.LessOrEqual(h.t, referencedBytes, int(version.Size+version.Size/20)+version.BlockSize)
}

func (h *harness) requireContent(expected []byte, root *protocol.Root) {
	reader := h.openReader(root)
	defer reader.Close()
	var actual bytes.Buffer
	count, err := reader.WriteRange(ctx, &actual, 0, math.MaxInt64)
	require.NoError(h.t, err)
	require.EqualValues(h.t, len(expected), count)
	require.True(h.t, bytes.Equal(expected, actual.Bytes()), "content differs from the model")
	for entry, err := range reader.tree.Entries(ctx, 0) {
		require.NoError(h.t, err)
		content := expected[reader.tree.GetOffset(entry.Index):]
		content = trimZeros(content[:min(len(content), reader.tree.BlockSize)])
		require.NotEmpty(h.t, content, "slot %d has only zeros", entry.Index)
		if checksum, isKnown := entry.Slot.GetChecksum(); isKnown {
			require.Equal(h.t, block.ComputeCRC(content), checksum.CRC, "checksum of slot %d", entry.Index)
		}
	}
}

// measureTraffic returns the counters that operation added.
func (h *harness) measureTraffic(operation func()) blockio.Statistics {
	before := h.blocks.Statistics()
	operation()
	after := h.blocks.Statistics()
	return blockio.Statistics{
		GetCount: after.GetCount - before.GetCount, PutCount: after.PutCount - before.PutCount,
		UploadedBytes: after.UploadedBytes - before.UploadedBytes,
	}
}

func (h *harness) setFaults(fault blocklayer.Fault) {
	for _, server := range h.cluster.Servers {
		server.SetFault(fault)
	}
}
