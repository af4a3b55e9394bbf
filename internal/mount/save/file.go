package save

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/mount/process"
)

// Content describes the bytes of the draft or, without one, of the committed version.
type Content struct {
	// Version is the precondition of the next commit. It differs from BaseVersion, to which the draft applies, if a new
	// file has been renamed over another.
	Version, BaseVersion cowstore.Version
	Size, BaseSize       int64
	// HasAppends means that the draft has appended bytes, and HasEditedAppends that an edit has removed or replaced some.
	HasAppends, HasEditedAppends bool
	// IsUnresolved means that the outcome of the draft's last commit is unknown.
	IsUnresolved bool
	// IsResolvedAsCommitted means that such a commit has succeeded, and that no byte has been written since.
	IsResolvedAsCommitted bool
}

// Environment is what the state machine reads of the rest of the mount.
type Environment interface {
	DescribeContent() Content
	// CheckLocks fails if a lock has lapsed on which the writes to the file rely.
	CheckLocks() error
	// IsDatabaseFile reports whether the file is one of an SQLite database that the process uses in WAL mode.
	IsDatabaseFile(processID int) bool
	IsUnmounting() bool
	Now() time.Time
}

// File is the state of the saves through one kernel inode.
type File struct {
	environment Environment
	processes   process.Table
	handles     []*Handle
	// draft is nil if the inode has no uncommitted changes. Otherwise handles is not empty.
	draft *draft
	// diversion is set once the inode's writes can no longer be published under its name.
	diversion *Diversion
	// failure is set once uncommitted writes cannot be stored, and draft is then nil. Every later call returns it.
	failure  error
	failedAt time.Time
	// isUnlinked means that the file was removed or replaced through this mount, so its writes are never committed.
	isUnlinked              bool
	isAppendCommitScheduled bool
	// isAbandoned means that a write or a close has failed without its handler's knowledge. It diverts the draft.
	isAbandoned atomic.Bool
	// usesWriteAheadLog means that an outage diverts no write to the file: a database handles the error, and relies on
	// its earlier writes.
	usesWriteAheadLog atomic.Bool
}

// draft records who has made the uncommitted changes. An edit is any change but a write with O_APPEND.
type draft struct {
	hasEdits bool
	// editors have edited the draft since it was last empty. The writeback of a mapping has no known handle.
	editors      []*Handle
	hasWriteback bool
	// isInterrupted means that a producer was killed, or may have been. A close does not publish such a draft.
	isInterrupted bool
	// mayBeObserved means that other holders of locks may rely on the killed one's writes, so those stay visible.
	mayBeObserved bool
	// conflict is set once the draft is known to conflict with a newer version.
	conflict error
}

// NewFile returns a clean file without handles.
func NewFile(environment Environment, processes process.Table) *File {
	return &File{environment: environment, processes: processes}
}

// State summarizes a File. The package comment has the transitions.
type State string

// The states. GetState returns the last of them that applies.
const (
	StateClean     State = "clean"
	StateAppending State = "appending"
	StateEditing   State = "editing"
	StateKilled    State = "killed"
	StateDiverted  State = "diverted"
	StateUnlinked  State = "unlinked"
	StateFailed    State = "failed"
)

// GetState returns the file's state.
func (f *File) GetState() State {
	switch {
	case f.failure != nil:
		return StateFailed
	case f.isUnlinked:
		return StateUnlinked
	case f.diversion != nil:
		return StateDiverted
	case f.draft == nil:
		return StateClean
	case f.IsInterrupted():
		return StateKilled
	case f.HasOnlyAppends():
		return StateAppending
	}
	return StateEditing
}

// GetDiversion returns nil unless the file is diverted.
func (f *File) GetDiversion() *Diversion { return f.diversion }

// GetFailure returns nil unless the file has failed.
func (f *File) GetFailure() error { return f.failure }

// IsUnlinked reports whether the file was removed or replaced through this mount.
func (f *File) IsUnlinked() bool { return f.isUnlinked }

// HasOnlyAppends reports whether there is a draft that is complete at any time, and can move behind a newer version. A
// new file that was renamed onto another one must replace it, so it has not.
func (f *File) HasOnlyAppends() bool {
	if f.draft == nil || f.diversion != nil || f.draft.hasEdits || f.draft.isInterrupted ||
		f.hasHandle((*Handle).IsDirty) {
		return false
	}
	content := f.environment.DescribeContent()
	return content.BaseVersion == content.Version
}

// HasEdits reports whether the draft has a change other than an append.
func (f *File) HasEdits() bool { return f.draft != nil && f.draft.hasEdits }

// HasWriteback reports whether the draft has pages of a mapping.
func (f *File) HasWriteback() bool { return f.draft != nil && f.draft.hasWriteback }

// ListEditors returns the processes that have opened the handles with edits in the draft, which must exist.
func (f *File) ListEditors() (processIDs []int) {
	for _, h := range f.draft.editors {
		processIDs = append(processIDs, h.opener.ProcessID)
	}
	return processIDs
}

// Abandon keeps the draft's edits from being published, because a close has been answered with an error.
func (f *File) Abandon() { f.isAbandoned.Store(true) }

// IsAbandoned reports whether a write or a close has failed without its handler's knowledge.
func (f *File) IsAbandoned() bool { return f.isAbandoned.Load() }

// IsCancelable reports whether a commit would publish a save, and so must end once the file is abandoned.
func (f *File) IsCancelable() bool { return f.diversion == nil && !f.HasOnlyAppends() }

// UsesWriteAheadLog reports whether the file is a part of an SQLite database in WAL mode.
func (f *File) UsesWriteAheadLog() bool { return f.usesWriteAheadLog.Load() }

// LeaveDatabase follows a rename or an O_TRUNC, which SQLite never applies to the files of an open database.
func (f *File) LeaveDatabase() { f.usesWriteAheadLog.Store(false) }

// Unlink records that the file was removed or replaced through this mount.
func (f *File) Unlink() { f.isUnlinked = true }

// Reset makes a file without handles clean, because its inode has moved to a current version.
func (f *File) Reset() { f.isUnlinked, f.diversion, f.failure = false, nil, nil }

// RecordResolvedCommit notes that a commit without a response has stored the draft, which continues from that version.
func (f *File) RecordResolvedCommit() {
	f.draft.hasEdits, f.draft.editors, f.draft.hasWriteback = false, nil, false
}

// RecordRebase notes that the draft has moved to a newer version or, unless conflict is nil, that it never can.
func (f *File) RecordRebase(conflict error) { f.draft.conflict = conflict }

func (f *File) hasHandle(matches func(*Handle) bool) bool {
	return slices.ContainsFunc(f.handles, matches)
}

func (f *File) listHandles(matches func(*Handle) bool) []*Handle {
	return slices.DeleteFunc(slices.Clone(f.handles), func(h *Handle) bool { return !matches(h) })
}

func (f *File) dropDraft() {
	f.draft = nil
	for _, h := range f.handles {
		h.contribution = contribution{}
	}
}
