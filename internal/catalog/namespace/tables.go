package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The tables. Each comment gives the key.
var (
	// entries holds each inode in its directory entry, with its newest root and without its path. A path component
	// costs one point read and a listing one scan.
	entries   = state.NewTable[protocol.FileInfo](1)    // directory inode, name
	trash     = state.NewTable[catalogpb.TrashEntry](2) // see newTrashKey
	locations = state.NewTable[catalogpb.Location](3)   // inode
	// entryHeaders is a read-only view of entries that is cheaper to decode.
	entryHeaders = state.NewTable[catalogpb.EntryHeader](1)

	versions     = state.NewTable[catalogpb.Version](4)     // version
	versionRoots = state.NewTable[catalogpb.VersionRoot](5) // family, version

	liveLeases  = state.NewTable[catalogpb.Lease](6)  // lease
	endedLeases = state.NewTable[catalogpb.Lease](7)  // lease
	pins        = state.NewTable[catalogpb.Pins](8)   // lease
	results     = state.NewTable[catalogpb.Result](9) // transaction

	directoryClones = state.NewTable[catalogpb.DirectoryClone](10) // detached directory's inode
	retirements     = state.NewTable[catalogpb.Retirement](11)     // epoch, from minimumObservedEpoch on
	settingsRows    = state.NewTable[protocol.Settings](12)        // 0
	queueCursors    = state.NewTable[catalogpb.Cursor](13)         // queue's prefix

	directoryUsage = state.NewTable[catalogpb.Usage](14)     // directory inode
	quotas         = state.NewTable[protocol.Quota](15)      // path
	userUsage      = state.NewTable[catalogpb.UserUsage](16) // user

	pastEntries   = state.NewTable[protocol.FileInfo](200)      // see newPastEntryKey
	pastLocations = state.NewTable[catalogpb.Location](201)     // see newPastLocationKey
	changeRecords = state.NewTable[catalogpb.ChangeRecord](202) // see newRecordKey
	// changeTasks is a view of changeRecords that is cheaper to decode.
	changeTasks    = state.NewTable[catalogpb.ChangeRecordTasks](202)
	changeLogStart = state.NewTable[catalogpb.ChangeLogStart](203) // none
	changeIndex    = state.NewTable[catalogpb.ChangeIndexRow](205) // bucket, last position of the range
	quotaTurnover  = state.NewTable[catalogpb.QuotaTurnover](207)  // path

	snapshots           = state.NewTable[catalogpb.SnapshotRow](210)       // snapshot
	snapshotRoots       = state.NewTable[protocol.FileInfo](211)           // snapshot
	snapshotDirectories = state.NewTable[catalogpb.SnapshotDirectory](212) // directory inode
	snapshotPaths       = state.NewTable[protocol.Empty](213)              // see newSnapshotPathKey
	snapshotNames       = state.NewTable[catalogpb.SnapshotReference](214) // directory inode, name
	heldRows            = state.NewTable[catalogpb.HeldRow](215)           // snapshot, the row's kind and key
	heldVersions        = state.NewTable[catalogpb.HeldVersion](216)       // see newHeldVersionKey
	snapshotSchedules   = state.NewTable[catalogpb.ScheduleRow](217)       // path
	scheduleKeys        = state.NewTable[protocol.Empty](217)              // a view that is cheaper to decode
	snapshotSummary     = state.NewTable[catalogpb.SnapshotSummary](219)   // none
	purgeTotals         = state.NewTable[catalogpb.PurgeTotals](250)       // run
)

// The queues. Each comment gives the key.
var (
	purgeQueue = newQueue(20) // epoch of the supersession or deletion, version or a new ID
	leaseQueue = newQueue(21) // epoch after which the task is due, lease
	rootQueue  = newQueue(22) // purged revision, version
	dirtyQueue = newQueue(23) // cycle, family

	releaseQueue = newQueue(209) // epoch that every lease must have observed; version, snapshot or a new ID
	expiryQueue  = newQueue(218) // last epoch of a snapshot or of purge totals, snapshot or a new ID
)

// The counters.
var (
	// lastID allocates inodes, versions and deletions. An inode's number is its first version.
	lastID    = state.NewCounter(41)
	lastLease = state.NewCounter(42)

	currentEpoch         = state.NewCounter(43)
	minimumObservedEpoch = state.NewCounter(44)
	retiredBefore        = state.NewCounter(45)
	purgeBefore          = state.NewCounter(46)

	lastFrozenCycle    = state.NewCounter(47)
	dirtyTrimmedBefore = state.NewCounter(48)
	markingRevision    = state.NewCounter(49)

	quotaCount = state.NewCounter(50)

	lastChangeTime        = state.NewCounter(204)
	indexedChangePosition = state.NewCounter(206)
	// firstChangeRevision is that of the first record ever, or 0. No past row tells of an earlier change.
	firstChangeRevision = state.NewCounter(208)
)
