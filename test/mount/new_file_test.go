package mount_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const exclusiveFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL

func TestUncommittedNames(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a rename moves the reservation": testRenamedNewFile,
		"one of two racing calls fails":  testCreationRaces,
		"a killed mount's names lapse":   testKilledCreator,
	})
}

// requireNameTaken checks the calls that a file at shot/name must make fail.
func (m *mount) requireNameTaken(name string) {
	m.t.Helper()
	m.runScript(`mkdir -p empty; touch other`)
	path := m.getPath("shot/" + name)
	_, err := os.OpenFile(path, exclusiveFlags, 0o644)
	require.ErrorIs(m.t, err, unix.EEXIST)
	require.ErrorIs(m.t, unix.Mkdir(path, 0o755), unix.EEXIST)
	require.ErrorIs(m.t, unix.Symlink("target", path), unix.EEXIST)
	require.ErrorIs(m.t, unix.Renameat2(0, m.getPath("other"), 0, path, unix.RENAME_NOREPLACE), unix.EEXIST)
	require.ErrorIs(m.t, unix.Rename(m.getPath("empty"), path), unix.ENOTDIR)
	require.ErrorIs(m.t, unix.Rmdir(m.getPath("shot")), unix.ENOTEMPTY)
	require.ErrorIs(m.t, unix.Rename(m.getPath("empty"), m.getPath("shot")), unix.ENOTEMPTY)
}

func TestUncommittedNamesSurviveLeaderKill(t *testing.T) {
	m := startMount(t, startCluster(t, "retention=1h"))
	peer := m.startPeer()
	m.runScript(`mkdir shot`)
	plain, exclusive := m.beginSave("shot/plain", "work"), m.openFile("shot/exclusive", exclusiveFlags)
	peer.requireNameTaken("exclusive")
	require.NoError(t, exclusive.Close())
	require.NoError(t, os.Remove(peer.getPath("shot/exclusive")))
	require.NoError(t, m.cluster.KillNode(t.Context(), m.cluster.WaitUntilHealthy(t).Leader))
	peer.requireNameTaken("plain")
	require.NoError(t, plain.Close())
	require.Equal(t, "work", peer.runScript(`cat shot/*; rm -r shot`))
}

func testRenamedNewFile(t *testing.T, m *mount) {
	peer := m.startPeer()
	m.runScript(`mkdir scratch shot`)
	file := m.beginSave("scratch/frame", "work")
	require.NoError(t, os.Rename(m.getPath("scratch/frame"), m.getPath("shot/frame")))
	require.NoError(t, unix.Rmdir(peer.getPath("scratch")))
	peer.requireNameTaken("frame")
	require.NoError(t, file.Close())
	require.Equal(t, "work", m.getContent("shot/frame"))
}

func testCreationRaces(t *testing.T, m *mount) {
	peer := m.startPeer()
	var group sync.WaitGroup
	errorPairs, files := make([][2]error, 40), make([]*os.File, 40)
	for index := range files {
		directory := fmt.Sprint(index)
		require.NoError(t, os.Mkdir(m.getPath(directory), 0o755))
		group.Go(func() { files[index], errorPairs[index][0] = os.Create(m.getPath(directory + "/name")) })
		group.Go(func() {
			if index%2 == 0 {
				errorPairs[index][1] = unix.Rmdir(peer.getPath(directory))
			} else {
				errorPairs[index][1] = unix.Mkdir(peer.getPath(directory+"/name"), 0o755)
			}
		})
	}
	group.Wait()
	for index, pair := range errorPairs {
		require.NotEqual(t, pair[0] == nil, pair[1] == nil, "index=%d: %v", index, errors.Join(pair[:]...))
		if pair[0] == nil {
			require.NoError(t, files[index].Close())
		}
	}
}

func testKilledCreator(t *testing.T, m *mount) {
	peer := m.startPeer()
	m.runScript(`mkdir shot`)
	file := peer.beginSave("shot/frame", "")
	require.NoError(t, peer.process.Process.Kill())
	require.Error(t, peer.process.Wait())
	require.Error(t, file.Close())
	m.runScript(`fusermount3 -uz ` + peer.directory)
	waitUntil(t, func() bool { return unix.Rmdir(m.getPath("shot")) == nil })
}

func TestExclusiveCreationExcludesOtherMounts(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m"))
	peer := m.startPeer()
	tryCreation := func() error {
		file, err := os.OpenFile(peer.getPath("claim"), exclusiveFlags, 0o644)
		if err == nil {
			require.NoError(t, errors.Join(os.Remove(file.Name()), file.Close()))
		}
		return err
	}
	file := m.openFile("claim", exclusiveFlags)
	require.ErrorIs(t, tryCreation(), unix.EEXIST)
	require.NoError(t, m.cluster.KillNode(t.Context(), m.cluster.WaitUntilHealthy(t).Leader))
	require.ErrorIs(t, tryCreation(), unix.EEXIST)
	require.NoError(t, errors.Join(os.Remove(file.Name()), file.Close()))
	waitUntil(t, func() bool { return tryCreation() == nil })
}
