package mount_test

import (
	"encoding/binary"
	"flag"
	"io"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const chunkSize = 1 << 20

var sequentialChunkCount = flag.Int("sequential-mib", 1024, "file size of BenchmarkSequential in MiB")

// newChunkWriter returns a function that writes the same distinct chunks on each call,
// except those that isChanged selects.
func newChunkWriter(chunkCount int) func(output io.Writer, isChanged func(index int) bool) error {
	chunk := clustertest.GenerateContent(chunkSize)
	return func(output io.Writer, isChanged func(int) bool) error {
		for index := range chunkCount {
			stamp := uint64(index)
			if isChanged(index) {
				stamp = uint64(time.Now().UnixNano())
			}
			binary.BigEndian.PutUint64(chunk, stamp)
			if _, err := output.Write(chunk); err != nil {
				return err
			}
		}
		return nil
	}
}

func selectNoChunk(int) bool { return false }

func (m *mount) writeStream(name string, write func(io.Writer) error) {
	file := m.openFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	require.NoError(m.t, write(file))
	require.NoError(m.t, file.Close())
}

// readChunks reads input into one buffer, as an application would, and closes it.
func readChunks(b *testing.B, input io.ReadCloser) {
	size, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{input}, make([]byte, chunkSize))
	require.NoError(b, err)
	require.EqualValues(b, *sequentialChunkCount*chunkSize, size)
	require.NoError(b, input.Close())
}

// BenchmarkSequential writes and reads one file in calls of 1 MiB, alternately through the library and through a mount.
func BenchmarkSequential(b *testing.B) {
	for _, size := range []string{"4MiB", "64KiB"} {
		b.Run(size, func(b *testing.B) {
			cluster, seconds := startCluster(b, "block_size="+size), map[string]float64{}
			for b.Loop() {
				measureTransfers(b, cluster, seconds)
			}
			for name, total := range seconds {
				b.ReportMetric(float64(b.N**sequentialChunkCount*chunkSize)/1e6/total, name+"-MB/s")
			}
			for _, direction := range []string{"read", "write"} {
				b.ReportMetric(100*seconds["library-"+direction]/seconds["mount-"+direction], direction+"-%")
			}
		})
	}
}

// measureTransfers adds the duration of each transfer to seconds. Each side reads what the other wrote, so no client
// cache has it.
func measureTransfers(b *testing.B, cluster *clustertest.Cluster, seconds map[string]float64) {
	m := startMount(b, cluster)
	defer m.stop()
	// Each file has new content, or the mount would reuse the blocks of the other.
	write := func(output io.Writer) error { return newChunkWriter(*sequentialChunkCount)(output, selectNoChunk) }
	measureTransfer := func(name string, transfer func()) {
		start := time.Now()
		transfer()
		seconds[name] += time.Since(start).Seconds()
	}
	measureTransfer("library-write", func() { m.putStream("a", write) })
	measureTransfer("mount-read", func() { readChunks(b, m.openFile("a", os.O_RDONLY)) })
	measureTransfer("mount-write", func() { m.writeStream("b", write) })
	measureTransfer("library-read", func() {
		reader, err := m.client.Open(b.Context(), path.Join(m.root, "b"))
		require.NoError(b, err)
		readChunks(b, reader)
	})
	m.runScript("rm a b")
}

// BenchmarkSave rewrites a file of 500 blocks of 4 MiB, of which 5 have changed.
func BenchmarkSave(b *testing.B) {
	const chunkCount = 2000
	origin, writeChunks := newMount(b, startCluster(b, "block_size=4MiB")), newChunkWriter(chunkCount)
	origin.putStream("scene.usd", func(output io.Writer) error { return writeChunks(output, selectNoChunk) })
	for method, name := range map[string]string{"Truncation": "scene.usd", "Rename": "x7Gq2"} {
		b.Run(method, func(b *testing.B) {
			origin.t = b
			m := origin.startPeer()
			for b.Loop() {
				m.writeStream(name, func(output io.Writer) error {
					return writeChunks(output, func(index int) bool { return index%400 == 0 })
				})
				require.NoError(b, os.Rename(m.getPath(name), m.getPath("scene.usd")))
			}
			b.ReportMetric(100*float64(m.stop())/float64(b.N*chunkCount*chunkSize), "uploaded-%")
		})
	}
}

// BenchmarkList runs `ls -l` on 10,000 files, each time on a new mount.
func BenchmarkList(b *testing.B) {
	origin := newMount(b, startCluster(b))
	origin.createEmptyFiles(10_000)
	for b.Loop() {
		b.StopTimer()
		m := origin.startPeer()
		b.StartTimer()
		require.Equal(b, "10001", m.runScript("ls -l | wc -l"))
	}
}
