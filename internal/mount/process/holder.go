package process

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

const (
	// SearchTimeout breaks a deadlock: parts of /proc block during an execve, which may be waiting for this very FLUSH.
	SearchTimeout = 5 * time.Second
	// execTimeout is how long a close waits for a child that holds a close-on-exec copy of the descriptor. Such a child
	// has usually just been forked by another thread, to run a program.
	execTimeout = time.Second
	// RescanInterval is the delay between two inspections of a process that is expected to proceed.
	RescanInterval = 2 * time.Millisecond
)

// Opener describes the open of a handle for writing.
type Opener struct {
	ProcessID int
	// OlderProcesses existed at the open, so they have not inherited the descriptor. Openers may share the map.
	OlderProcesses Set
	// CanMap means that the access mode permits a writable shared mapping.
	CanMap                     bool
	IsAppending, IsSynchronous bool
}

// IdentifyOpener implements HolderFinder.
func (p *Proc) IdentifyOpener(threadID int, flags uint32) (Opener, error) {
	state, err := p.InspectThread(threadID)
	if err != nil {
		return Opener{}, fmt.Errorf("a writer must be visible in the /proc of the mount's process: thread %d: %s",
			threadID, err.Error())
	}
	processes, err := p.listProcesses()
	return Opener{
		ProcessID: state.ProcessID, OlderProcesses: processes, CanMap: isReadWrite(int(flags)),
		IsAppending: flags&syscall.O_APPEND != 0, IsSynchronous: flags&syscall.O_DSYNC != 0,
	}, err
}

// HolderSearch describes some handles of a file, for a search for a process that can still write through them.
type HolderSearch struct {
	File    FileID
	Openers []Opener
	// KnownIDs are the threads and processes that are known to have used the handles.
	KnownIDs []int
	// CountFlushes returns the number of FLUSH requests that have arrived for the file.
	CountFlushes func() uint64
	// WaitsForExec gives a child with a close-on-exec descriptor execTimeout to drop it.
	WaitsForExec bool
	// IncludesRecipients extends the search to all descriptors of all processes, which is too slow for every close.
	IncludesRecipients bool
	// SenderID, unless it is 0, is a thread whose sockets imply IncludesRecipients.
	SenderID int
	// IgnoredFlags marks the descriptors of other handles.
	IgnoredFlags int
	// Probe is nil unless the file has other writable handles that it can rule out.
	Probe HandleProbe
}

// Holder is the result of a search. It is zero if the file has no holder.
type Holder struct {
	// IsHeld is also set if the search was inconclusive.
	IsHeld bool
	// MapperID is the process that holds the file by a mapping alone, or 0.
	MapperID int
	// IsPresumed means that the process MapperID could not be scanned.
	IsPresumed bool

	// isCloseOnExec means that the holder has inherited a close-on-exec descriptor, and has not used it.
	isCloseOnExec bool
	// mayBeUnrelated means that the evidence may be another descriptor, which is usually received within execTimeout.
	mayBeUnrelated bool
}

// holderScan is a search in progress.
type holderScan struct {
	HolderSearch
	proc    *Proc
	timeout time.Duration
}

// FindHolder implements HolderFinder.
func (p *Proc) FindHolder(search HolderSearch) Holder {
	search.IncludesRecipients = search.IncludesRecipients || search.SenderID != 0 && p.mayHaveSocket(search.SenderID)
	return (&holderScan{search, p, SearchTimeout}).findHolder()
}

func (s *holderScan) findHolder() Holder {
	found := make(chan Holder, 1)
	go func() { found <- s.scanUntilStable() }()
	select {
	case result := <-found:
		return result
	case <-time.After(s.timeout):
		return Holder{IsHeld: true}
	}
}

// scanUntilStable requires two empty scans during which no FLUSH arrives. A scan is not atomic: it misses a descriptor
// that moves, by dup or fork and then close, to where it has already looked. That close waits for its FLUSH, so a
// thread cannot move it again during the second scan without being counted.
func (s *holderScan) scanUntilStable() Holder {
	for start := time.Now(); time.Since(start) < s.timeout; time.Sleep(RescanInterval) {
		flushCount := s.CountFlushes()
		result := s.scanProcesses()
		if !result.IsHeld {
			result = s.scanProcesses()
		}
		mayEndSoon := (result.isCloseOnExec && s.WaitsForExec || result.mayBeUnrelated) && time.Since(start) < execTimeout
		if !mayEndSoon && (result.IsHeld || flushCount == s.CountFlushes()) {
			return result
		}
	}
	return Holder{IsHeld: true}
}

// scanProcesses regards a live process that cannot be scanned as a holder, if it may have the descriptor.
func (s *holderScan) scanProcesses() Holder {
	for _, processID := range s.KnownIDs {
		result, err := s.scanProcess(processID)
		if err != nil {
			state, err := s.proc.InspectThread(processID)
			result.IsHeld = (err != nil || !state.IsExiting) && !s.proc.IsReaped(processID)
			if result.IsHeld && s.canMap() {
				result.MapperID, result.IsPresumed = state.ProcessID, true
			}
		}
		if result.IsHeld {
			result.isCloseOnExec = false
			return result
		}
	}
	processIDs, err := s.listNewerProcesses()
	for _, processID := range processIDs {
		result, err := s.scanProcess(processID)
		if result.IsHeld = result.IsHeld || err != nil && s.mayHaveInherited(processID, err); result.IsHeld {
			return result
		}
	}
	if err == nil && s.IncludesRecipients {
		return s.findRecipient()
	}
	return Holder{IsHeld: err != nil}
}

// findRecipient looks for a process that can be scanned and has received the descriptor over a Unix socket, or has
// some descriptor in a socket's queue.
func (s *holderScan) findRecipient() Holder {
	processes, err := s.proc.listProcesses()
	var isFound, isQueued atomic.Bool
	var scans errgroup.Group
	scans.SetLimit(runtime.GOMAXPROCS(0))
	for processID := range processes {
		scans.Go(func() error {
			if s.proc.hasQueuedDescriptor(processID) {
				isQueued.Store(true)
			}
			if flags, _ := s.proc.findWritableDescriptor(processID, s.File, s.mayBeOwnDescriptor); flags != 0 {
				isFound.Store(true)
			}
			return nil
		})
	}
	isHeld := errors.Join(err, scans.Wait()) != nil || isFound.Load()
	return Holder{IsHeld: isHeld || isQueued.Load(), mayBeUnrelated: !isHeld && isQueued.Load()}
}

// listNewerProcesses returns the processes that have started since one of the opens.
func (s *holderScan) listNewerProcesses() (processIDs []int, err error) {
	processes, err := s.proc.listProcesses()
	for processID, inodeNumber := range processes {
		if slices.ContainsFunc(s.Openers, func(o Opener) bool { return o.OlderProcesses[processID] != inodeNumber }) {
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs, err
}

func (s *holderScan) canMap() bool {
	return slices.ContainsFunc(s.Openers, func(o Opener) bool { return o.CanMap })
}

// mayBeOwnDescriptor rules out some writable descriptors of other handles. No call changes the access mode.
func (s *holderScan) mayBeOwnDescriptor(processID, descriptor, flags int) bool {
	return flags&s.IgnoredFlags == 0 &&
		slices.ContainsFunc(s.Openers, func(o Opener) bool { return o.CanMap == isReadWrite(flags) }) &&
		!s.isOtherDescriptor(processID, descriptor)
}

// isOtherDescriptor is false beside a mapping that would otherwise be taken for one of the closed handle.
func (s *holderScan) isOtherDescriptor(processID, descriptor int) bool {
	if s.Probe == nil {
		return false
	}
	if s.canMap() {
		if isMapped, err := s.mayHaveOwnMapping(processID); isMapped || err != nil {
			return false
		}
	}
	return s.proc.isOtherDescriptor(s.Probe, processID, descriptor)
}

// mayHaveOwnMapping reports whether the process has a writable mapping that is not known to be another handle's.
func (s *holderScan) mayHaveOwnMapping(processID int) (bool, error) {
	const maxProbeCount = 16
	mappings, err := s.proc.listWritableMappings(processID, s.File)
	return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return s.Probe == nil || len(mappings) > maxProbeCount || !isOtherMapping(s.Probe, processID, mapping)
	}), err
}

func isReadWrite(flags int) bool { return flags&syscall.O_ACCMODE == syscall.O_RDWR }

// mayHaveInherited rules out the unrelated processes that can never be scanned: non-dumpable ones, and those of other
// users.
func (s *holderScan) mayHaveInherited(processID int, scanError error) bool {
	state, err := s.proc.InspectThread(processID)
	if err != nil {
		return !s.proc.IsReaped(processID)
	}
	if state.UserID != os.Getuid() {
		return !state.IsExiting && slices.Contains(s.KnownIDs, state.ParentID)
	}
	return !state.IsExiting && (!errors.Is(scanError, os.ErrPermission) ||
		slices.ContainsFunc(ListLineage(s.proc, state)[1:], func(id int) bool { return slices.Contains(s.KnownIDs, id) }))
}

func (s *holderScan) scanProcess(processID int) (Holder, error) {
	flags, err := s.proc.findWritableDescriptor(processID, s.File, s.mayBeOwnDescriptor)
	if flags != 0 || err != nil || !s.canMap() {
		return Holder{IsHeld: flags != 0, isCloseOnExec: flags&syscall.O_CLOEXEC != 0}, err
	}
	if isMapped, err := s.mayHaveOwnMapping(processID); !isMapped {
		return Holder{}, err
	}
	return Holder{IsHeld: true, MapperID: processID}, nil
}
