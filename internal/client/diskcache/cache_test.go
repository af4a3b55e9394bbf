package diskcache

import (
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const testFamily = 7

type testBlock struct {
	content []byte
	pointer block.Pointer
}

func newTestBlock(sequence uint32, length int) testBlock {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(sequence), byte(sequence >> 8)}).Read(content)
	return testBlock{content, block.NewPointer(block.ID{Transaction: 1, Sequence: sequence}, content)}
}

func (b testBlock) selectAll() block.Selection { return block.SelectBlock(testFamily, b.pointer) }

// selectRange selects the bytes from start up to end with a capability for no others.
func (b testBlock) selectRange(start, end uint32) block.Selection {
	span := block.Span{Offset: start, Length: end - start}
	return block.SelectSpan(testFamily, b.pointer.DeriveRange(span), span)
}

func (b testBlock) extractSpans(spans []block.Span) []byte {
	return block.ExtractSpans(slices.Clone(b.content), 0, spans)
}

func openTestCache(t *testing.T, directory string) *Cache {
	c, err := Open(Options{
		Directory: directory, ClusterID: "cluster", Capacity: MinCapacity, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	return c
}

// readThrough reads selection as a client does, checks the bytes that the cache has served, and returns the number of
// downloaded ones.
func readThrough(t *testing.T, c *Cache, b testBlock, selection block.Selection) int {
	output := make([]byte, selection.GetLength())
	missing := c.Read(selection, output)
	remaining := output
	for _, span := range selection.Spans {
		for _, served := range subtractSpans([]block.Span{span}, missing) {
			actual := remaining[served.Offset-span.Offset:][:served.Length]
			assert.True(t, slices.Equal(b.content[served.Offset:served.End()], actual), "served span %v differs", served)
		}
		remaining = remaining[span.Length:]
	}
	if len(missing) > 0 {
		selection.Spans = missing
		c.Write(selection, b.extractSpans(missing))
	}
	return block.SumLengths(missing)
}

func TestContainedRangesAreServedUnderNewCapabilities(t *testing.T) {
	c, b := openTestCache(t, t.TempDir()), newTestBlock(1, 300_000)
	require.Equal(t, 300_000, readThrough(t, c, b, b.selectAll()))
	require.Zero(t, readThrough(t, c, b, b.selectAll()))
	require.Zero(t, readThrough(t, c, b, b.selectRange(70_001, 200_003)))

	// Without the digest, a server must accept each new MAC once.
	b = newTestBlock(2, 300_000)
	require.Equal(t, 1000, readThrough(t, c, b, b.selectRange(1000, 2000)))
	require.Equal(t, 1, readThrough(t, c, b, b.selectRange(1100, 1200)))
	require.Zero(t, readThrough(t, c, b, b.selectRange(1100, 1200)))
	require.Equal(t, 299_000, readThrough(t, c, b, b.selectAll()))
	require.NoError(t, c.GetWriteError())
}

func TestForgedCapabilityNeedsAServer(t *testing.T) {
	b := newTestBlock(1, 10_000)
	for _, cached := range []block.Selection{b.selectAll(), b.selectRange(0, 5000)} {
		c := openTestCache(t, t.TempDir())
		readThrough(t, c, b, cached)
		readThrough(t, c, b, b.selectRange(0, 100))
		forged, widened, otherFamily := b.selectRange(0, 100), b.selectRange(0, 100), b.selectRange(0, 100)
		forged.Ranges[0].Capability[0]++
		widened.Spans[0].Length++
		otherFamily.Family++
		for _, selection := range []block.Selection{forged, widened, otherFamily} {
			require.NotEmpty(t, c.Read(selection, make([]byte, selection.GetLength())))
		}
	}
}

func TestOtherContentUnderTheSameIDReplacesTheBlock(t *testing.T) {
	c, first, second := openTestCache(t, t.TempDir()), newTestBlock(1, 1000), newTestBlock(2, 1000)
	second.pointer.ID = first.pointer.ID
	readThrough(t, c, first, first.selectAll())
	require.Equal(t, 1000, readThrough(t, c, second, second.selectAll()))
	require.Zero(t, readThrough(t, c, second, second.selectAll()))
}

// damageFile does what a crash, a bad disk or a user may do.
func damageFile(t *testing.T, random *rand.Rand, c *Cache, path string) {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return
	}
	// Half of the offsets are near the records.
	offset := random.IntN(len(content))
	if random.IntN(2) == 0 {
		offset = max(0, len(content)-1-random.IntN(4*recordSize))
	}
	switch random.IntN(4) {
	case 0:
		content[offset] ^= 1 << random.IntN(8)
	case 1:
		clear(content[offset:min(len(content), offset+pageSize)])
	case 2:
		content = content[:offset]
	default:
		require.NoError(t, os.RemoveAll(filepath.Dir(c.directory)))
		return
	}
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestDamageNeverChangesARead(t *testing.T) {
	const length = 3*maxChunkSize + 100
	c, random := openTestCache(t, filepath.Join(t.TempDir(), "cache")), rand.New(rand.NewPCG(1, 2))
	blocks := []testBlock{newTestBlock(1, length), newTestBlock(2, length)}
	for range 1500 {
		b, bounds := blocks[random.IntN(2)], random.Perm(length / 997)[:4]
		slices.Sort(bounds)
		selection := b.selectRange(uint32(bounds[0]*997), uint32(bounds[1]*997))
		second := b.selectRange(uint32(bounds[2]*997), uint32(bounds[3]*997))
		selection.Ranges = append(selection.Ranges, second.Ranges...)
		selection.Spans = append(selection.Spans, second.Spans...)
		if random.IntN(8) == 0 {
			selection = b.selectAll()
		}
		readThrough(t, c, b, selection)
		if random.IntN(4) == 0 {
			damageFile(t, random, c, []string{c.getPath(selection), c.directory + "/" + usageFileName}[random.IntN(8)/7])
		}
	}
	for _, b := range blocks {
		readThrough(t, c, b, b.selectAll())
		require.Zero(t, readThrough(t, c, b, b.selectAll()))
	}
	require.NoError(t, c.GetWriteError())
}

func measureFiles(t *testing.T, directory string) (allocatedBytes int64) {
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, path)
		if !info.IsDir() && info.Name() != usageFileName {
			allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * sectorSize
		}
		return nil
	}))
	return allocatedBytes
}

// The blocks are so small that an eviction sees only a sample of them.
func TestEvictionBoundsTheCacheAndKeepsRecentBlocks(t *testing.T) {
	const blockLength, writerCount = 60 << 10, 4
	const blockCount = 2 * MinCapacity / blockLength
	directory, hot := t.TempDir(), newTestBlock(blockCount, blockLength)
	c := openTestCache(t, directory)
	readThrough(t, c, hot, hot.selectAll())
	future := time.Now().Add(time.Hour)
	require.NoError(t, os.Chtimes(c.getPath(hot.selectAll()), future, future))
	var writers sync.WaitGroup
	for writerIndex := range uint32(writerCount) {
		// Each has its own Cache, as another process does.
		own := openTestCache(t, directory)
		writers.Go(func() {
			for sequence := writerIndex; sequence < blockCount; sequence += writerCount {
				b := newTestBlock(sequence, blockLength)
				readThrough(t, own, b, b.selectAll())
			}
			assert.NoError(t, own.GetWriteError())
		})
	}
	writers.Wait()
	// A scan forgets the reservations of the writes in progress, until the next scan of their shards.
	require.LessOrEqual(t, measureFiles(t, c.directory), int64(MinCapacity+3*writerCount*(blockLength+pageSize)))
	require.Greater(t, measureFiles(t, c.directory), int64(MinCapacity*3/4))
	require.Zero(t, readThrough(t, c, hot, hot.selectAll()))
}

func TestReadDelaysTheEviction(t *testing.T) {
	c, b := openTestCache(t, t.TempDir()), newTestBlock(1, 100)
	readThrough(t, c, b, b.selectAll())
	path, past := c.getPath(b.selectAll()), time.Now().Add(-time.Hour)
	require.NoError(t, os.Chtimes(path, past, past))
	readThrough(t, c, b, b.selectAll())
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.True(t, info.ModTime().After(past.Add(time.Minute)))
}

func TestOpenRefusesADirectoryThatOthersCanRead(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(openTestCache(t, directory).directory, 0o755))
	_, err := Open(Options{Directory: directory, ClusterID: "cluster", Capacity: MinCapacity})
	require.ErrorIs(t, err, errcode.InvalidArgument)
	require.ErrorContains(t, err, "mode 0700")
}
