package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

func TestWritesToAFileThatReplacedAnotherAreCommitted(t *testing.T) {
	m := startMount(t, startCluster(t))
	m.putContent("file", "first")
	require.Equal(t, "1", m.runScript("echo second > next; mv next file; echo third >> file; stat -c %h file"))
	require.Equal(t, "second\nthird\n", m.getContent("file"))
}

// waitForLevel2 returns once the mount sets name locks, which it does from feature level 2 on.
func (m *mount) waitForLevel2() {
	waitUntil(m.t, func() bool {
		file := m.beginSave("probe", "")
		var locks []any
		m.cluster.RunJSON(m.t, &locks, "lock", "ls")
		require.NoError(m.t, os.Remove(m.getPath("probe")))
		require.NoError(m.t, file.Close())
		return len(locks) > 0
	})
}

func TestFinalizeKeepsTheRootDirectory(t *testing.T) {
	m := startMount(t, startCluster(t))
	m.putContent("scene", "archived")
	m.update(func(transaction *cowstore.Transaction) error { return transaction.Rename(m.root, "/archive") })
	m.putContent("scene", "next")
	m.writeFile("scene", "saved")
	m.cluster.MustRun(t, "upgrade", "finalize")
	m.waitForLevel2()
	require.Equal(t, "saved", m.readFile("scene"))
}

func TestLocksExcludeOnAFileThatWasRenamedBeforeFinalize(t *testing.T) {
	m := startMount(t, startCluster(t, "retention=1h"))
	m.putContent("cache", "first")
	file := m.beginSave("output", "second")
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_SH))
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_UN))
	require.NoError(t, os.Rename(m.getPath("output"), m.getPath("cache")))
	m.cluster.MustRun(t, "upgrade", "finalize")
	lock, err := m.client.Lock(t.Context(), m.root+"/cache", cowstore.LockExclusive)
	require.NoError(t, err)
	defer lock.Close()
	require.ErrorIs(t, unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
}

func TestSharedLocksFromBeforeFinalizeExcludeAtOnce(t *testing.T) {
	m := newMount(t, startCluster(t))
	m.putContent("file", "")
	// The holder's first report follows its lock by 2 s.
	_, err := m.cluster.Dial(t).TryLock(t.Context(), m.root+"/file", cowstore.LockShared)
	require.NoError(t, err)
	m.cluster.MustRun(t, "upgrade", "finalize", "--ignore-clients")
	_, err = m.client.TryLock(t.Context(), m.root+"/file", cowstore.LockExclusive)
	require.ErrorIs(t, err, cowstore.ErrLocked)
}
