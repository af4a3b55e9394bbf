package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// storeAccessTimeout is the time after which a running store counts as failed too. Only tests change it.
var storeAccessTimeout = 2 * time.Minute

// laterAccessTimeout applies once a disk has hung, because the disks of one controller hang together.
const laterAccessTimeout = 15 * time.Second

// hungStores has the error of each store directory in which an operation has timed out during the server's start.
type hungStores map[string]error

// accessStore runs operation, which uses directory and cannot be canceled, and stops waiting for it at a timeout. A
// directory that has timed out is not accessed again.
func accessStore[Result any](hung hungStores, directory string, operation func() (Result, error)) (Result, error) {
	var zero Result
	if hung[directory] != nil {
		return zero, hung[directory]
	}
	timeout := storeAccessTimeout
	if len(hung) > 0 {
		timeout = laterAccessTimeout
	}
	getResult, finished := sync.OnceValues(operation), make(chan struct{})
	go func() {
		defer close(finished)
		_, _ = getResult()
	}()
	select {
	case <-finished:
		return getResult()
	case <-time.After(timeout):
		hung[directory] = fmt.Errorf("the disk of store %s has not completed an operation for %s", directory, timeout)
		return zero, hung[directory]
	}
}

// independentLockFS replaces the Lock of vfs.Default, which holds a mutex of the process while it waits for the disk.
type independentLockFS struct{ vfs.FS }

func (independentLockFS) Lock(path string) (io.Closer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
