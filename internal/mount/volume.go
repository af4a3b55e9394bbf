package mount

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/process"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/timbrel-animation/cowstore"
)

// volume is the state that all parts of one mount share.
type volume struct {
	// ctx outlasts the unmount, so that drafts can be saved. fileCtx adds the longer timeout of open files.
	ctx, fileCtx context.Context
	client       *cowstore.Client
	namespace    namespaceReader
	processes    process.Inspector
	logger       *slog.Logger
	owner        fuse.Owner
	server       *fuse.Server
	isShared     bool
	symlinks     symlinkMapper
	// unmounting is closed when the shutdown begins.
	unmounting chan struct{}
	// timeout bounds the repetitions of a change that loses races against other machines.
	timeout time.Duration
	// emulatesOldKernel lets tests cover the writes through the page cache (cached_writes.go) on any kernel.
	emulatesOldKernel bool
	// device is the st_dev of the mounted files.
	device uint64
	// segmentBudget counts the segments of read-ahead that are in memory.
	segmentBudget *semaphore.Weighted
	// pinBudget counts the readers of the temporaryPins.
	pinBudget *semaphore.Weighted

	recentReads recentReads
	inodes      *inodeTable
	files       handleTable[fileHandle]
	locks       lockTable
	pins        pinReservations
	probes      probeTable
	retries     retryTable
	watchdog    watchdog
	// snapshotReaders has the open files of snapshots.
	snapshotReaders *snapshotReaders
	// committedGrowth is the number of bytes by which this mount's commits have extended files.
	committedGrowth atomic.Int64
	// failedDatabaseFiles has each *kernelInode of recordFailedDatabaseFile as a key.
	failedDatabaseFiles sync.Map
}

// commitOperations commits the operations that build adds, and returns the entry that the last one wrote.
func (v *volume) commitOperations(build func(*cowstore.Transaction) error) (cowstore.FileInfo, error) {
	result, err := v.client.Update(v.ctx, build)
	if unknown, ok := errors.AsType[*cowstore.OutcomeUnknownError](err); ok {
		result, err = v.client.Resolve(v.ctx, unknown.Transaction)
	}
	if err != nil {
		return cowstore.FileInfo{}, err
	}
	return result.Files[len(result.Files)-1], nil
}
