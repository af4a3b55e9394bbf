package node

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stretchr/testify/require"
)

func TestHungStoreDoesNotPreventTheStart(t *testing.T) {
	hung, intact := createStores(t)
	defer func(timeout time.Duration) { storeAccessTimeout = timeout }(storeAccessTimeout)
	storeAccessTimeout = 100 * time.Millisecond
	// Opening a FIFO for reading blocks until it has a writer.
	path := filepath.Join(hung, historyFileName)
	require.NoError(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
	opened, err := bootStores(hung, intact)
	require.Equal(t, []string{intact}, opened)
	require.ErrorContains(t, err, "has not completed an operation")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
}

func TestHungLockFileDoesNotBlockOtherStores(t *testing.T) {
	hung, intact := createStores(t)
	defer func(timeout time.Duration) { storeAccessTimeout = timeout }(storeAccessTimeout)
	storeAccessTimeout = 2 * time.Second
	// Opening a file for writing blocks while it has a read lease.
	leased, err := os.Open(filepath.Join(hung, "LOCK"))
	require.NoError(t, err)
	defer leased.Close()
	_, err = unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	require.NoError(t, err)
	start := time.Now()
	opened, _ := bootStores(hung, intact)
	require.Equal(t, []string{intact}, opened)
	require.Less(t, time.Since(start), 30*time.Second)
	// This makes the abandoned store.Open fail once the lease ends.
	require.NoError(t, os.WriteFile(filepath.Join(hung, "STORE"), []byte("damaged"), 0o600))
	// Until it has failed and closed its lock, it could create a store while the directory is being removed.
	watch, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	events := os.NewFile(uintptr(watch), "inotify")
	defer events.Close()
	_, err = unix.InotifyAddWatch(watch, leased.Name(), unix.IN_CLOSE_WRITE)
	require.NoError(t, err)
	require.NoError(t, leased.Close())
	require.NoError(t, events.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = events.Read(make([]byte, 4096))
	require.NoError(t, err)
}
