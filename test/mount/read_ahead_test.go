package mount_test

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// The mount stores pages ahead of a reader of scannedLength bytes.
const scannedLength, scannedFileSize = 25 << 20, 30<<20 + 5

func TestReadAhead(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"stores the following pages":  testStoredPages,
		"leaves no page after a lock": testStoredPagesAfterLock,
		"overwrites no later write":   testStoredPagesAfterClose,
	})
}

// beginScan commits a file and reads scannedLength bytes of it.
func (m *mount) beginScan(name string) (*os.File, []byte) {
	content := clustertest.GenerateContent(scannedFileSize)
	m.putContent(name, string(content))
	file, actual := m.openFile(name, os.O_RDONLY), make([]byte, scannedLength)
	for offset := 0; offset < scannedLength; offset += 64 << 10 {
		_, err := io.ReadFull(file, actual[offset:][:64<<10])
		require.NoError(m.t, err)
	}
	require.True(m.t, bytes.HasPrefix(content, actual))
	return file, content
}

func testStoredPages(t *testing.T, m *mount) {
	file, content := m.beginScan("a")
	waitUntil(t, func() bool {
		// The kernel's own read-ahead ends before this range.
		beyond, cached := unix.CachestatRange{Off: scannedLength + 2<<20, Len: 4096}, unix.Cachestat_t{}
		// Linux has cachestat from 6.5 on.
		return unix.Cachestat(uint(file.Fd()), &beyond, &cached, 0) != nil || cached.Cache > 0
	})
	require.True(t, string(content) == readContent(t, file))
}

func testStoredPagesAfterLock(t *testing.T, m *mount) {
	file, _ := m.beginScan("a")
	newer := string(clustertest.GenerateContent(scannedFileSize - 3<<20))
	m.putContent("a", newer)
	_, err := io.CopyN(io.Discard, file, 1<<20)
	require.NoError(t, err)
	require.NoError(t, setFlock(file, unix.LOCK_SH))
	require.True(t, newer == readContent(t, file))
}

func testStoredPagesAfterClose(t *testing.T, m *mount) {
	file, _ := m.beginScan("a")
	require.NoError(t, file.Close())
	writer := m.beginSave("a", "new")
	require.NoError(t, writer.Truncate(scannedFileSize))
	require.True(t, "new"+string(make([]byte, scannedFileSize-3)) == readContent(t, writer))
	require.NoError(t, writer.Close())
}
