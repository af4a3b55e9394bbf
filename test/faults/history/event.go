// Package history defines the record of what clients sent to a cluster and what they got back. It is the only thing
// that the workload and the checker share.
package history

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

// GroupSize is the number of files that are created, changed and deleted together by multi-file commits.
const GroupSize = 2

// File identifies a path of one record. A path is created once, and is not used again after its deletion.
type File uint64

// Group returns the number that File shares with the other files of its group.
func (f File) Group() uint64 { return uint64(f) / GroupSize }

// Version is a version ID. 0 means that the file is absent.
type Version uint64

// Kind says which call an Event describes, and so which of its fields are set.
type Kind uint8

const (
	// KindCommit sets Changes and WasUnknown. A conflict also sets File and Version to the entry that it reported.
	KindCommit Kind = iota + 1
	// KindLookup resolved File to its current Version and Size.
	KindLookup
	// KindRetainedLookup asked for a given Version of File, which may have been superseded.
	KindRetainedLookup
	// KindRead read the block at BlockIndex of an open Version, and got Size bytes with Checksum.
	KindRead
	// KindAudit listed the DataBlocks of an open Version of File, after a KindRead of each.
	KindAudit
	// KindCollection observed BegunCycle and SweptCycle.
	KindCollection
	// KindSpace began when every file was deleted, and ended when the stores had Size allocated bytes and
	// BlockCount blocks. It sets SpaceLimit.
	KindSpace
	// KindHealth got the status. If that was healthy, it tested what this implies, and set ProbeErrors.
	KindHealth
)

// Outcome is the class of a call's result.
type Outcome uint8

// The outcomes. For a commit, each one but OK and Unknown is a refusal.
const (
	OK Outcome = iota
	NotFound
	Conflict
	NoQuorum
	LeaseExpired
	NoSpace
	// Unavailable covers the other errors that a fault may cause and a later attempt may not repeat.
	Unavailable
	// Aborted is the refusal that settles an unknown outcome.
	Aborted
	// Unknown is a commit whose outcome could not be resolved.
	Unknown
	// Unreadable is a block of which no replica has an intact copy.
	Unreadable
	// Unexpected is an error that no fault justifies.
	Unexpected
	// Overloaded is a refusal by the admission control of the catalog or of the client.
	Overloaded
)

// Event is one call and its result.
type Event struct {
	Kind   Kind
	Client int
	// Start and End are monotonic times since Header.StartTime.
	Start, End time.Duration
	Outcome    Outcome
	Error      string `json:",omitempty"`

	File       File     `json:",omitempty"`
	Version    Version  `json:",omitempty"`
	Size       int64    `json:",omitempty"`
	BlockIndex int64    `json:",omitempty"`
	Checksum   uint32   `json:",omitempty"`
	DataBlocks []int64  `json:",omitempty"`
	Changes    []Change `json:",omitempty"`
	// UploadEnd is when a slow writer had uploaded its blocks, before Start.
	UploadEnd time.Duration `json:",omitempty"`
	// WasUnknown means that the commit first had an unknown outcome. End and Outcome are then those of its resolution.
	WasUnknown bool `json:",omitempty"`

	// BegunCycle is the newest GC cycle, and SweptCycle the newest that every reachable replica has swept.
	BegunCycle, SweptCycle uint64 `json:",omitempty"`
	SpaceLimit, BlockCount int64  `json:",omitempty"`
	// ProbeErrors is indexed by the names of the probes that failed.
	ProbeErrors map[string]string `json:",omitempty"`
}

// Mode is the precondition and the effect of a Change.
type Mode uint8

const (
	// ModeCreate requires that the file is absent.
	ModeCreate Mode = iota
	// ModeStrict requires that the file is at Base.
	ModeStrict
	// ModeMerge applies the change to the current version, which must equal Base in size and in each block written.
	ModeMerge
	// ModeRemove deletes the file.
	ModeRemove
)

// Change is what one commit does to one file.
type Change struct {
	File File
	Mode Mode
	// AllowsGrowth extends ModeMerge to a file that is larger than Base. An append has the offset at which it committed.
	AllowsGrowth bool
	// Base is the version, of any file, from which the writer started. It is 0 for a file created from nothing.
	Base Version
	// Splice, if not nil, means that the writer saved the whole file again, with that edit.
	Splice *Splice `json:",omitempty"`
	// TruncatedSize, if positive, is the size that is set before Writes apply.
	TruncatedSize int64
	Writes        synthetic.Content
	// Version is the version that a successful commit wrote or removed.
	Version Version
}

// Splice replaces RemovedLength bytes at Inserted.Offset with Inserted. The bytes after them move.
type Splice struct {
	Inserted      synthetic.Write
	RemovedLength int64
}
