// Package process tells the mount what FUSE does not: which processes still hold a file, how a closing one ends, and
// which system call a thread waits in. Proc reads that from /proc. No other part of the mount inspects a process.
//
// A thread ID is accepted wherever a process ID is, and the reverse.
package process

import "syscall"

// timeoutExitStatus is how timeout(1) reports that it has killed its command.
const timeoutExitStatus = 124

// State describes a thread at one moment.
type State struct {
	ProcessID, ParentID, UserID int
	// HasTerminatingSignal means that SIGHUP, SIGINT, SIGQUIT, SIGTERM or a fatal signal is pending and not blocked.
	HasTerminatingSignal bool
	// HasFatalSignal means that the thread dies at the end of its system call.
	HasFatalSignal bool
	// IsKilled implies IsExiting.
	IsExiting, IsKilled bool
	ExitStatus          syscall.WaitStatus
	// IsZombie means that all threads have ended, so the FLUSH of each descriptor has been served.
	IsZombie bool
}

// HasOrdinaryStatus reports whether the thread exits with a status that reports neither its own kill nor a child's.
func (s State) HasOrdinaryStatus() bool {
	return s.IsExiting && !s.IsKilled && s.ExitStatus.ExitStatus() != timeoutExitStatus
}

// FileID is a file's st_dev and st_ino.
type FileID struct{ Device, InodeNumber uint64 }

// ExitWatch keeps the exit status of a process beyond its reaping. The garbage collector closes one that is dropped.
type ExitWatch interface {
	// GetStatus knows the status once the process has been reaped, from Linux 6.15 on.
	GetStatus() (status syscall.WaitStatus, isKnown bool)
	Close() error
}

// Table describes the life of processes. No method waits for a request to the mount, so a caller may hold its locks.
type Table interface {
	// InspectThread shows the exit status of a thread while that waits for the FLUSH of its descriptors.
	InspectThread(threadID int) (State, error)
	// IsReaped reports whether a thread no longer exists. It cannot fail.
	IsReaped(threadID int) bool
	// IsForkWithoutExec reports whether an exiting process has run the program of its parent.
	IsForkWithoutExec(processID int) bool
	IsStartedAfter(processID, otherID int) bool
	// WatchExit returns nil if the process cannot be watched.
	WatchExit(processID int) ExitWatch
}

// HolderFinder finds the processes that can write to a file. Its searches can wait for a page fault, and that for a
// READ, so a caller holds no lock that a READ needs.
type HolderFinder interface {
	// IdentifyOpener fails for a thread outside the mount's PID namespace, whose death would look like a close.
	IdentifyOpener(threadID int, flags uint32) (Opener, error)
	FindHolder(search HolderSearch) Holder
	// FollowMapping returns the process that has a mapping now: its last known one, or a child that has inherited it.
	FollowMapping(search MappingSearch) Holder
	HasWritableMapping(processID int, file FileID) (bool, error)
}

// FileTable describes the open files and the working directories of threads. It omits what it may not inspect.
type FileTable interface {
	// ListOpenFiles examines the thread's first descriptorCount descriptors, or all if that is 0.
	ListOpenFiles(threadID, descriptorCount int) []FileID
	// HasPathDescriptor reports whether the thread has opened file with O_PATH or, if it has many descriptors, a file
	// just before.
	HasPathDescriptor(threadID int, file FileID) bool
	// GetWorkingDirectory returns zero if that is unknown.
	GetWorkingDirectory(threadID int) FileID
	ListWorkingDirectories() []FileID
	AreThreadsOfOneProcess(threadID, otherID int) bool
}

// CallInspector describes the system call of a thread that waits for the mount.
type CallInspector interface {
	// ReadWriteCount returns the number of write calls that the thread has completed.
	ReadWriteCount(threadID int) (uint64, error)
	// HasNoAppendFlag reports whether the call is known to be a pwritev2 with RWF_NOAPPEND.
	HasNoAppendFlag(threadID int) bool
	// IsWaitingForDescriptionLock reports whether the call is known to be F_OFD_SETLKW.
	IsWaitingForDescriptionLock(threadID int) bool
	// CanOverrideMode reports whether the thread has CAP_DAC_OVERRIDE.
	CanOverrideMode(threadID int) bool
}

// Inspector is all that the mount knows about other processes.
type Inspector interface {
	Table
	HolderFinder
	FileTable
	CallInspector
}

// InspectProcess is InspectThread that reports a process which exists and cannot be inspected as killed.
func InspectProcess(table Table, processID int) State {
	state, err := table.InspectThread(processID)
	if err != nil {
		return State{ProcessID: processID, IsKilled: !table.IsReaped(processID)}
	}
	return state
}

// MayBeKilled reports whether a process that has not closed its files is being killed, or has ended.
func MayBeKilled(table Table, processID int) bool {
	return table.IsReaped(processID) || InspectProcess(table, processID).IsKilled
}

// ListLineage returns the process of state, followed by its ancestors up to the first that cannot be inspected.
func ListLineage(table Table, state State) []int {
	processIDs := []int{state.ProcessID}
	for ; state.ParentID != 0; state = InspectProcess(table, state.ParentID) {
		processIDs = append(processIDs, state.ParentID)
	}
	return processIDs
}
