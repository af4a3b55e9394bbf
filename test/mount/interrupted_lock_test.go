package mount_test

import (
	"os"
	"os/signal"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
)

// The kernel repeats a lock request after EINTR, and the repetition would find nothing to commit.
func TestInterruptedReleaseFails(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m", "grace_period=10m"))
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGHUP)
	defer signal.Stop(signals)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	for name, lockType := range map[string]int16{"unlock": unix.F_UNLCK, "downgrade": unix.F_RDLCK} {
		file := m.beginSave(name, "old")
		require.NoError(t, setRangeLock(file, unix.F_SETLK, unix.F_WRLCK, 0, 0))
		writeAt(t, file, "new", 0)
		m.signalNodes(devcluster.RoleCatalog, unix.SIGSTOP)
		resumeCatalog := func() { m.signalNodes(devcluster.RoleCatalog, unix.SIGCONT) }
		timer := time.AfterFunc(30*time.Second, resumeCatalog)
		stopSignals := runRepeatedly(t, func() {
			assert.NoError(t, unix.Tgkill(os.Getpid(), threadID, unix.SIGHUP))
			time.Sleep(100 * time.Millisecond)
		})
		err := setRangeLock(file, unix.F_SETLK, lockType, 0, 0)
		stopSignals()
		timer.Stop()
		resumeCatalog()
		assert.ErrorIs(t, err, unix.EIO, name)
		require.NoError(t, file.Close())
		require.Equal(t, "new", m.getContent(name))
	}
}
