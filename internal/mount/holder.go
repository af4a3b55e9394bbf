package mount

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
	// searchTimeout breaks a deadlock: parts of /proc block during an execve, which may be waiting for this very FLUSH.
	searchTimeout = 5 * time.Second
	// execTimeout is how long a close waits for a child that holds a close-on-exec copy of the descriptor. Such a child
	// has usually just been forked by another thread, to run a program.
	execTimeout    = time.Second
	rescanInterval = 2 * time.Millisecond
)

// opener describes the open of a handle for writing.
type opener struct {
	processID int
	// olderProcesses existed at the open, so they have not inherited the descriptor.
	olderProcesses processSet
	// canMap means that the access mode permits a writable shared mapping.
	canMap                     bool
	isAppending, isSynchronous bool
}

// identifyOpener fails for a thread outside the mount's PID namespace, whose death would look like a close.
func identifyOpener(threadID int, flags uint32) (opener, error) {
	state, err := inspectThread(threadID)
	if err != nil {
		return opener{}, fmt.Errorf("a writer must be visible in the /proc of the mount's process: thread %d: %s",
			threadID, err.Error())
	}
	processes, err := listProcesses()
	return opener{
		processID: state.processID, olderProcesses: processes, canMap: isReadWrite(int(flags)),
		isAppending: flags&syscall.O_APPEND != 0, isSynchronous: flags&syscall.O_DSYNC != 0,
	}, err
}

// holderSearch looks for a process that can still write to a file through certain handles.
type holderSearch struct {
	file    fileIdentity
	openers []opener
	// knownIDs are the threads and processes that are known to have used the handles.
	knownIDs     []int
	flushCount   *atomic.Uint64
	waitsForExec bool
	timeout      time.Duration
	// includesRecipients extends the search to all descriptors of all processes, which is too slow for every close.
	includesRecipients bool
	// wasDescriptorShared means that a process may have mapped the file after its execve.
	wasDescriptorShared bool
	// ignoredFlags marks the descriptors of other handles.
	ignoredFlags int
	// idleHandles are other writable handles, whose descriptors and mappings probes can rule out.
	idleHandles []*fileHandle
	probes      *handleProbes
	// dropPage removes the file's page at offset from the page cache.
	dropPage func(offset int64)
}

// searchResult is zero if the file has no holder.
type searchResult struct {
	// isHeld is also set if the search was inconclusive.
	isHeld bool
	// isCloseOnExec means that the holder has inherited a close-on-exec descriptor, and has not used it.
	isCloseOnExec bool
	// mayBeUnrelated means that the evidence may be another descriptor, which is usually received within execTimeout.
	mayBeUnrelated bool
	// mapperID is the process that holds the file by a mapping alone, or 0.
	mapperID int
	// isPresumed means that the process mapperID could not be scanned.
	isPresumed bool
}

func (s *holderSearch) findHolder() searchResult {
	found := make(chan searchResult, 1)
	go func() { found <- s.scanUntilStable() }()
	select {
	case result := <-found:
		return result
	case <-time.After(s.timeout):
		return searchResult{isHeld: true}
	}
}

// scanUntilStable requires two empty scans during which no FLUSH arrives. A scan is not atomic: it misses a descriptor
// that moves, by dup or fork and then close, to where it has already looked. That close waits for its FLUSH, so a
// thread cannot move it again during the second scan without being counted.
func (s *holderSearch) scanUntilStable() searchResult {
	for start := time.Now(); time.Since(start) < s.timeout; time.Sleep(rescanInterval) {
		flushCount := s.flushCount.Load()
		result := s.scanProcesses()
		if !result.isHeld {
			result = s.scanProcesses()
		}
		mayEndSoon := (result.isCloseOnExec && s.waitsForExec || result.mayBeUnrelated) && time.Since(start) < execTimeout
		if !mayEndSoon && (result.isHeld || flushCount == s.flushCount.Load()) {
			return result
		}
	}
	return searchResult{isHeld: true}
}

// scanProcesses regards a live process that cannot be scanned as a holder, if it may have the descriptor.
func (s *holderSearch) scanProcesses() searchResult {
	for _, processID := range s.knownIDs {
		result, err := s.scanProcess(processID)
		if err != nil {
			state, err := inspectThread(processID)
			result.isHeld = (err != nil || !state.isExiting) && !isReaped(processID)
			if result.isHeld && s.canMap() {
				result.mapperID, result.isPresumed = state.processID, true
			}
		}
		if result.isHeld {
			result.isCloseOnExec = false
			return result
		}
	}
	processIDs, err := s.listNewerProcesses()
	for _, processID := range processIDs {
		result, err := s.scanProcess(processID)
		if result.isHeld = result.isHeld || err != nil && s.mayHaveInherited(processID, err); result.isHeld {
			return result
		}
	}
	if err == nil && s.includesRecipients {
		return s.findRecipient()
	}
	return searchResult{isHeld: err != nil}
}

// findRecipient looks for a process that can be scanned and has received the descriptor over a Unix socket, or has
// some descriptor in a socket's queue.
func (s *holderSearch) findRecipient() searchResult {
	processes, err := listProcesses()
	var isFound, isQueued atomic.Bool
	var scans errgroup.Group
	scans.SetLimit(runtime.GOMAXPROCS(0))
	for processID := range processes {
		scans.Go(func() error {
			if hasQueuedDescriptor(processID) {
				isQueued.Store(true)
			}
			if flags, _ := findWritableDescriptor(processID, s.file, s.mayBeOwnDescriptor); flags != 0 {
				isFound.Store(true)
			}
			return nil
		})
	}
	isHeld := errors.Join(err, scans.Wait()) != nil || isFound.Load()
	return searchResult{isHeld: isHeld || isQueued.Load(), mayBeUnrelated: !isHeld && isQueued.Load()}
}

// listNewerProcesses returns the processes that have started since one of the opens.
func (s *holderSearch) listNewerProcesses() (processIDs []int, err error) {
	processes, err := listProcesses()
	for processID, inodeNumber := range processes {
		if slices.ContainsFunc(s.openers, func(o opener) bool { return o.olderProcesses[processID] != inodeNumber }) {
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs, err
}

func (s *holderSearch) canMap() bool {
	return slices.ContainsFunc(s.openers, func(o opener) bool { return o.canMap })
}

// mayBeOwnDescriptor rules out some writable descriptors of other handles. No call changes the access mode.
func (s *holderSearch) mayBeOwnDescriptor(processID, descriptor, flags int) bool {
	return flags&s.ignoredFlags == 0 &&
		slices.ContainsFunc(s.openers, func(o opener) bool { return o.canMap == isReadWrite(flags) }) &&
		!s.isIdleDescriptor(processID, descriptor)
}

// isIdleDescriptor is false beside a mapping that would otherwise be taken for one of the closed handle.
func (s *holderSearch) isIdleDescriptor(processID, descriptor int) bool {
	if len(s.idleHandles) == 0 {
		return false
	}
	if s.canMap() {
		if isMapped, err := s.mayHaveOwnMapping(processID); isMapped || err != nil {
			return false
		}
	}
	return slices.Contains(s.idleHandles, s.probes.findHandle(processID, descriptor))
}

// mayHaveOwnMapping reports whether the process has a writable mapping that is not known to be an idle handle's.
func (s *holderSearch) mayHaveOwnMapping(processID int) (bool, error) {
	const maxProbeCount = 16
	mappings, err := listWritableMappings(processID, s.file)
	return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return len(s.idleHandles) == 0 || len(mappings) > maxProbeCount ||
			!slices.Contains(s.idleHandles, s.probes.findMappedHandle(processID, mapping, s.dropPage))
	}), err
}

func isReadWrite(flags int) bool { return flags&syscall.O_ACCMODE == syscall.O_RDWR }

// mayHaveInherited rules out the unrelated processes that can never be scanned: non-dumpable ones, and those of other
// users.
func (s *holderSearch) mayHaveInherited(processID int, scanError error) bool {
	state, err := inspectThread(processID)
	if err != nil {
		return !isReaped(processID)
	}
	if state.userID != os.Getuid() {
		return !state.isExiting && slices.Contains(s.knownIDs, state.parentID)
	}
	return !state.isExiting && (!errors.Is(scanError, os.ErrPermission) ||
		slices.ContainsFunc(listAncestors(state), func(id int) bool { return slices.Contains(s.knownIDs, id) }))
}

func (s *holderSearch) scanProcess(processID int) (searchResult, error) {
	flags, err := findWritableDescriptor(processID, s.file, s.mayBeOwnDescriptor)
	if flags != 0 || err != nil || !s.canMap() {
		return searchResult{isHeld: flags != 0, isCloseOnExec: flags&syscall.O_CLOEXEC != 0}, err
	}
	if isMapped, err := s.mayHaveOwnMapping(processID); !isMapped {
		return searchResult{}, err
	}
	return searchResult{isHeld: true, mapperID: processID}, nil
}
