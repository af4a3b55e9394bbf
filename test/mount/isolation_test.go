package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// TestIsolation checks what concurrent readers and writers see, on one mount and on two.
func TestIsolation(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"ReaderKeepsVersion":   testReaderKeepsVersion,
		"OpenSeesRemoteCommit": testOpenSeesRemoteCommit,
		"WritersShareInode":    testWritersShareInode,
		"UnlinkedWhileOpen":    testUnlinkedWhileOpen,
		"ConcurrentSaves":      testConcurrentSaves,
		"ConflictInPlace":      testConflictInPlace,
		"EmptyCreation":        testEmptyCreation,
		"ConflictByRename":     testConflictByRename,
		"ConflictWithBackup":   testConflictWithBackup,
		"SharedTemporaryName":  testSharedTemporaryName,
		"RenameWhileWriting":   testRenameWhileWriting,
		"AlternatingSaves":     testAlternatingSaves,
	})
}

func testReaderKeepsVersion(t *testing.T, m *mount) {
	changes := map[string]func(name string){
		"remote":   func(name string) { m.putContent(name, "old") },
		"rewrite":  func(name string) { m.writeFile(name, "old") },
		"truncate": func(name string) { require.NoError(t, os.Truncate(m.getPath(name), 3)) },
		"rename":   func(name string) { m.runScript("printf old > tmp; mv tmp " + name) },
	}
	for name, change := range changes {
		original := "old" + string(clustertest.GenerateContent(20*blockSize))
		m.putContent(name, original)
		reader := m.openFile(name, os.O_RDONLY)
		mapping, err := unix.Mmap(int(reader.Fd()), 0, len(original), unix.PROT_READ, unix.MAP_SHARED)
		require.NoError(t, err)
		require.Equal(t, original[0], mapping[0])

		change(name)
		require.Equal(t, "old", m.readFile(name))
		require.True(t, original == string(mapping), name)
		require.True(t, original == readContent(t, reader), name)
		reopened, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", reader.Fd()))
		require.NoError(t, err)
		require.True(t, original == string(reopened), name)
		require.NoError(t, unix.Munmap(mapping))
	}
}

func testOpenSeesRemoteCommit(t *testing.T, m *mount) {
	peer := m.startPeer()
	for round := range 20 {
		_, err := os.ReadFile(m.getPath("a"))
		require.ErrorIs(t, err, os.ErrNotExist)
		for _, content := range []string{fmt.Sprint(round), fmt.Sprint("longer ", round), ""} {
			m.putContent("a", content)
			require.Equal(t, content, m.readFile("a"))
			// A listing makes the kernel cache the name.
			require.Equal(t, []string{"a"}, m.findNames("*"))
		}
		require.NoError(t, os.Remove(peer.getPath("a")))
	}
}

func testWritersShareInode(t *testing.T, m *mount) {
	m.putContent("a", "old")
	earlyReader := m.openFile("a", os.O_RDONLY)
	first := m.beginSave("a", "first")
	second, lateReader := m.openFile("a", os.O_WRONLY), m.openFile("a", os.O_RDONLY)
	require.Equal(t, "first", readContent(t, lateReader))
	_, err := second.WriteAt([]byte(" second"), int64(len("first")))
	require.NoError(t, err)
	require.Equal(t, "first second", readContent(t, lateReader))
	require.Equal(t, "old", readContent(t, earlyReader))

	require.NoError(t, unix.Flock(int(first.Fd()), unix.LOCK_EX))
	require.ErrorIs(t, unix.Flock(int(lateReader.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	require.NoError(t, unix.FcntlFlock(first.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	require.ErrorIs(t, unix.FcntlFlock(second.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}), unix.EAGAIN)

	require.NoError(t, first.Close())
	require.Equal(t, "old", m.getContent("a"))
	require.NoError(t, second.Close())
	require.Equal(t, "first second", m.getContent("a"))
}

func testUnlinkedWhileOpen(t *testing.T, m *mount) {
	m.putContent("committed", "old")
	for _, name := range []string{"committed", "new"} {
		file := m.beginSave(name, "before")
		require.NoError(t, os.Remove(m.getPath(name)))
		m.writeFile(name, "other file")
		_, err := file.WriteString(" after")
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.Equal(t, "before after", readContent(t, file))
		require.NoError(t, file.Close())
		require.Equal(t, "other file", m.getSingleMatch(name+"*"))
	}
}

// Readers on two mounts race with saves by rename. Each version is one repeated byte, which also gives its length.
func testConcurrentSaves(t *testing.T, m *mount) {
	const unitSize, saveCount = 5000, 60
	m.putContent("a", strings.Repeat("\x01", unitSize))
	var acknowledged atomic.Int32
	group, ctx := errgroup.WithContext(t.Context())
	peer := m.startPeer()
	for _, reader := range []*mount{m, m, peer, peer} {
		group.Go(func() error {
			for minimum := int32(0); minimum < saveCount && ctx.Err() == nil; minimum = acknowledged.Load() {
				_, listError := os.ReadDir(reader.directory)
				content, err := os.ReadFile(reader.getPath("a"))
				if err := errors.Join(listError, err); err != nil {
					return err
				}
				number := len(content) / unitSize
				if number < int(minimum) || !bytes.Equal(content, bytes.Repeat([]byte{byte(number)}, number*unitSize)) {
					return fmt.Errorf("read %d bytes that are not a whole version from number %d on", len(content), minimum)
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		for number := 2; number <= saveCount; number++ {
			err := os.WriteFile(m.getPath("a.tmp"), bytes.Repeat([]byte{byte(number)}, number*unitSize), 0o644)
			if err := errors.Join(err, os.Rename(m.getPath("a.tmp"), m.getPath("a"))); err != nil {
				return err
			}
			acknowledged.Store(int32(number))
		}
		return nil
	})
	require.NoError(t, group.Wait())
}

func testConflictInPlace(t *testing.T, m *mount) {
	peer := m.startPeer()
	m.putContent("existing.usd", "old")
	for _, stem := range []string{"existing", "new", strings.Repeat("é", 125)} {
		name := stem + ".usd"
		loser := m.beginSave(name, "loser")
		peer.writeFile(name, "winner")
		require.Equal(t, "winner", m.readFile(name))
		require.ErrorIs(t, loser.Close(), unix.EBUSY)
		require.Equal(t, "winner", m.readFile(name))
		require.Equal(t, "loser", m.getSingleMatch(stem[:2]+"*.conflict-*"))
	}
}

func testConflictByRename(t *testing.T, m *mount) {
	m.writeFile("a.usd", "old")
	m.writeFile("x1", "loser")
	m.startPeer().runScript("printf winner > x2; mv x2 a.usd")
	require.ErrorIs(t, os.Rename(m.getPath("x1"), m.getPath("a.usd")), unix.EBUSY)
	require.ErrorIs(t, os.Remove(m.getPath("x1")), os.ErrNotExist)
	require.Equal(t, "winner", m.readFile("a.usd"))
	require.Equal(t, "loser", m.getSingleMatch("a.usd.conflict-*"))

	m.runScript("mv a.usd.conflict-* a.usd")
	require.Equal(t, "loser", m.getSingleMatch("*"))
}

// The loser renames before the winner, and after it.
func testSharedTemporaryName(t *testing.T, m *mount) {
	peer := m.startPeer()
	for name, order := range map[string][]*mount{"a": {m, peer}, "b": {peer, m}} {
		m.writeFile(name+".tmp", "loser")
		peer.writeFile(name+".tmp", "winner")
		for _, saver := range order {
			err := unix.Rename(saver.getPath(name+".tmp"), saver.getPath(name))
			require.Equal(t, saver == peer, err == nil, err)
		}
		require.Equal(t, "winner", m.readFile(name))
		require.Equal(t, "loser", m.getSingleMatch(name+".conflict-*"))
	}
}

func testConflictWithBackup(t *testing.T, m *mount) {
	m.writeFile("a.blend", "old")
	m.writeFile("a.blend@", "loser")
	m.startPeer().runScript("printf winner > a.blend@; mv a.blend a.blend1; mv a.blend@ a.blend")
	require.ErrorIs(t, os.Rename(m.getPath("a.blend"), m.getPath("a.blend1")), unix.EBUSY)
	require.Equal(t, "winner", m.getContent("a.blend"))
	require.Equal(t, "old", m.getContent("a.blend1"))
	require.Equal(t, "loser", m.getSingleMatch("a.blend.conflict-*"))
}

func testRenameWhileWriting(t *testing.T, m *mount) {
	m.putContent("shot/a", "old")
	file := m.beginSave("shot/tmp", "new")
	m.runScript("mv shot/tmp shot/a; mv shot final")
	require.Equal(t, "new", m.readFile("final/a"))
	require.Equal(t, "old", m.getContent("final/a"))
	require.NoError(t, file.Close())
	require.Equal(t, "new", m.getContent("final/a"))
	require.Equal(t, "./final/a", m.runScript("find . -type f"))

	m.beginSave("tmp", "new")
	require.Equal(t, "./link", m.runScript("ln -s absent link; mv tmp link; find . -maxdepth 1 -type f"))
}

// Saves that do not overlap are no conflict.
func testAlternatingSaves(t *testing.T, m *mount) {
	peer := m.startPeer()
	for _, saver := range []*mount{m, peer, m, peer} {
		saver.runScript("echo 1 >> a; cp a a.tmp; echo 2 >> a.tmp; mv a.tmp a")
	}
	require.Equal(t, strings.Repeat("1\n2\n", 4), m.getSingleMatch("*"))
}

// Creating a file without writing it conflicts with no other creation.
func testEmptyCreation(t *testing.T, m *mount) {
	for name, contents := range map[string][2]string{"a": {"", ""}, "b": {"data", ""}, "c": {"", "data"}} {
		file := m.beginSave(name, contents[0])
		m.putContent(name, contents[1])
		require.NoError(t, file.Close())
		require.Equal(t, contents[0]+contents[1], m.getSingleMatch(name+"*"))
	}
}
