package mount

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/save"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
)

// inodeKind tells the entries of the store from those that present its history (versions.go).
type inodeKind uint8

const (
	kindEntry inodeKind = iota
	kindVersionIndex
	kindHistory
	kindVersion
)

// kernelInode is one inode of the kernel.
type kernelInode struct {
	id uint64
	// inodeNumber is st_ino, which programs expect not to change while they use a file.
	inodeNumber uint64
	kind        inodeKind
	fileType    cowstore.FileType
	link        link
	// identity is cowstore.FileInfo.Identity, which keys locks. It is 0 until a new file is committed.
	identity  atomic.Uint64
	cache     pageCache
	requests  requestState
	reopens   reopenState
	directory directoryState
	// wasOverwritten means that another machine has written over this temporary file.
	wasOverwritten atomic.Bool

	// mutex guards the remaining fields. It is held for reading during a read, and for writing during a commit.
	mutex sync.RWMutex
	// info includes uncommitted changes. info.Version is the precondition of the next commit: 0 for a new file.
	info cowstore.FileInfo
	// refreshedAt is when info was last read from the catalog.
	refreshedAt time.Time
	// commitCount counts this inode's changes to the catalog.
	commitCount uint64
	provenance  provenance
	// save has the handles, and decides what becomes of the draft.
	save *save.File
	openContent
	// committedGrowthAtQuotaCheck is the volume's committedGrowth when checkQuota last asked the catalog.
	committedGrowthAtQuotaCheck int64
	locking                     lockingState
}

// openContent is what an inode holds only while it has handles.
type openContent struct {
	// reader has the content of info.Version, and extents caches its data extents.
	reader  *cowstore.Reader
	extents []cowstore.Range
	// holeSize is the part of reader's size that st_blocks omits.
	holeSize atomic.Int64
	// reservedPinCount is the inode's share of the volume's pins.
	reservedPinCount int64
	// draft is nil if the inode has no uncommitted changes.
	draft *draft
	// nameLock is held by a new file until its first commit.
	nameLock *cowstore.NameLock
	// reservedTransaction is set while appends are rebased in a turn.
	reservedTransaction *cowstore.Transaction
	// failedSharedMemory is the content of NAME-shm whose commit has failed (database_failure.go).
	failedSharedMemory []byte
}

// requestState orders the concurrent requests on an inode's handles.
type requestState struct {
	// closeMutex serializes the searches for holders, and flushCount counts FLUSH requests.
	closeMutex  sync.Mutex
	flushCount  atomic.Uint64
	appendCalls appendCalls
	// cancelCommit ends the attempts of the last commit that would publish a save under the file's name.
	cancelCommit atomic.Pointer[context.CancelFunc]
	// timedOutAt is when one of them last timed out.
	timedOutAt atomic.Pointer[time.Time]
}

// directoryState is zero for a file.
type directoryState struct {
	// mayBeOrigin means that the directory has been entered or opened, and hasOriginBelow that a descendant has.
	mayBeOrigin, hasOriginBelow atomic.Bool
	// overwrites holds the versions in this directory that another machine wrote over a temporary file of this mount.
	overwrites sync.Map
	// entriesChangedAt is when an uncommitted file entered or left it, unless its entry has changed since. The inode's
	// mutex guards it.
	entriesChangedAt time.Time
}

func (v *volume) newInode(kind inodeKind, info cowstore.FileInfo) *kernelInode {
	n := &kernelInode{kind: kind, fileType: info.Type, info: info, refreshedAt: time.Now()}
	n.save = save.NewFile(saveEnvironment{v, n}, v.processes)
	n.identity.Store(info.Identity)
	return n
}

func (n *kernelInode) isDirectory() bool { return n != nil && n.fileType == cowstore.TypeDirectory }

func (n *kernelInode) getInfo() cowstore.FileInfo {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.info
}

func (n *kernelInode) getProvenance() provenance {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.provenance
}

// getCommitCount waits for a commit in progress. It accepts a nil inode.
func (n *kernelInode) getCommitCount() uint64 {
	if n == nil {
		return 0
	}
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.commitCount
}

// The remaining methods require the mutex.

// matchesEntry reports whether the inode represents entry, which is zero for an absent name.
func (n *kernelInode) matchesEntry(entry cowstore.FileInfo) bool {
	if n.isDirectory() {
		return entry.Type == cowstore.TypeDirectory && (entry.Inode == n.info.Inode || n.id == fuse.FUSE_ROOT_ID)
	}
	return n.info.Version == entry.Version &&
		(n.kind != kindEntry || entry.Identity == cmp.Or(n.identity.Load(), entry.Identity))
}

// recordCommit notes that this mount has made entry the current version of the inode.
func (n *kernelInode) recordCommit(entry cowstore.FileInfo) {
	n.info.Version, n.info.Inode, n.info.ChangedTime = entry.Version, entry.Inode, entry.ChangedTime
	n.provenance.committedAt = time.Now()
	n.commitCount++
}

// setReader takes ownership of reader, which may be nil.
func (n *kernelInode) setReader(reader *cowstore.Reader) {
	defer n.closeUnusedReader(n.reader)
	n.reader, n.extents = reader, nil
	n.holeSize.Store(0)
}

func (n *kernelInode) dropDraft() {
	n.releaseName()
	if n.draft != nil {
		n.draft.close()
		n.draft = nil
	}
}

// lockInodes locks one inode or two, and returns the function that unlocks them. second may be nil or equal to first.
func lockInodes(first, second *kernelInode) (unlock func()) {
	if second == nil || second == first {
		first.mutex.Lock()
		return first.mutex.Unlock
	}
	if second.id < first.id {
		first, second = second, first
	}
	first.mutex.Lock()
	second.mutex.Lock()
	return func() {
		second.mutex.Unlock()
		first.mutex.Unlock()
	}
}
