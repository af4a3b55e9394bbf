package save

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/mount/process"
)

var actionNames = map[ActionKind]string{
	CreateDraft: "CreateDraft", ResolveCommit: "ResolveCommit", ApplyChange: "ApplyChange", AcceptChange: "AcceptChange",
	UpdateSize: "UpdateSize", Commit: "Commit", DetectConflict: "DetectConflict", Divert: "Divert", Discard: "Discard",
	Reopen: "Reopen", RepeatTruncation: "RepeatTruncation", RepeatAppends: "RepeatAppends",
	ReportAppendFailure: "ReportAppendFailure", ScheduleAppendCommit: "ScheduleAppendCommit",
	ScheduleRetry: "ScheduleRetry", ReleaseContent: "ReleaseContent",
}

// processTable is a process.Table of single-threaded processes, whose IDs ascend. A reaped one is absent.
type processTable map[int]process.State

func (t processTable) InspectThread(threadID int) (process.State, error) {
	if state, exists := t[threadID]; exists {
		return state, nil
	}
	return process.State{}, os.ErrNotExist
}

func (t processTable) IsReaped(threadID int) bool               { return t[threadID].ProcessID == 0 }
func (processTable) IsForkWithoutExec(int) bool                 { return false }
func (processTable) IsStartedAfter(processID, otherID int) bool { return processID > otherID }
func (processTable) WatchExit(int) process.ExitWatch            { return nil }

// change is one write, append or truncation. A write that a truncation has removed counts as that truncation.
type change struct {
	handle                 *openFile
	isAppend, isTruncation bool
	// isPublished means that a commit has stored it under the file's name.
	isPublished bool
	// isOfKilledOpener means that the opener has written it and was killed, and that no truncation has removed it.
	isOfKilledOpener bool
	processID        int
}

// openFile is the kernel's view of a handle.
type openFile struct {
	*Handle
	name string
	// holders are the processes with a descriptor, and mapperID the one with a mapping.
	holders  map[int]bool
	mapperID int
	// changes have succeeded since the last error that the handle has reported. They omit a killed process's edits.
	changes    []*change
	lockHolder *LockHolder
}

// simulator is the kernel, the rest of the mount and the cluster. It checks nothing by itself.
type simulator struct {
	file          *File
	processes     processTable
	lastProcessID int
	handles       []*openFile
	now           time.Time
	// lapse is the result of CheckLocks.
	lapse                    error
	isDatabase, isUnmounting bool

	content  Content
	hasDraft bool
	// hasFailedSave means that a program has been told that the draft is incomplete, or that its save has failed.
	hasFailedSave bool
	// draftChanges are uncommitted. The others have gone to the current diversion.
	draftChanges, divertedAppends, divertedTruncations []*change

	hasAppendTimer bool
	retryHandles   []*Handle

	// chooseResult returns the result of an action that can fail. observe precedes each action.
	chooseResult func(ActionKind) error
	observe      func(Action)
}

func newSimulator() *simulator {
	s := &simulator{processes: processTable{}, content: Content{Version: 1, BaseVersion: 1, Size: 1, BaseSize: 1}}
	s.file = NewFile(s, s.processes)
	return s
}

func (s *simulator) DescribeContent() Content { return s.content }
func (s *simulator) CheckLocks() error        { return s.lapse }
func (s *simulator) IsDatabaseFile(int) bool  { return s.isDatabase }
func (s *simulator) IsUnmounting() bool       { return s.isUnmounting }

func (s *simulator) Now() time.Time {
	s.now = s.now.Add(time.Millisecond)
	return s.now
}

// run performs the actions of an event. requested is its change, or nil.
func (s *simulator) run(action Action, requested *change) error {
	for action.Kind != Reply {
		s.observe(action)
		action = action.Complete(s.perform(action, requested))
	}
	return action.Err
}

func (s *simulator) perform(action Action, requested *change) (err error) {
	switch action.Kind {
	case Commit:
		if s.file.IsCancelable() && s.file.IsAbandoned() {
			return ErrAbandoned
		}
		fallthrough
	case CreateDraft, ResolveCommit, ApplyChange, AcceptChange, DetectConflict, Reopen:
		if err = s.chooseResult(action.Kind); err != nil {
			s.content.IsUnresolved = s.content.IsUnresolved || errors.Is(err, cowstore.ErrOutcomeUnknown)
			return err
		}
	}
	switch action.Kind {
	case CreateDraft:
		s.hasDraft = true
	case ResolveCommit:
		s.content.IsUnresolved = false
	case ApplyChange:
		s.applyChange(requested)
	case RepeatTruncation:
		s.applyChange(&change{isTruncation: true})
		for _, repeated := range s.divertedTruncations {
			if repeated.handle != nil && repeated.handle.IsDirty() {
				s.draftChanges = append(s.draftChanges, repeated)
			}
		}
	case RepeatAppends:
		for _, appended := range s.divertedAppends {
			s.applyChange(appended)
		}
	case Commit:
		s.commitDraft()
	case Divert:
		action.Diversion.File.Version, action.Diversion.FilePath = s.content.Version, "/file"
		s.content.Version, s.content.IsUnresolved, s.divertedAppends = 0, false, nil
		hasData := func(c *change) bool { return !c.isTruncation }
		s.divertedTruncations = slices.DeleteFunc(slices.Clone(s.draftChanges), hasData)
	case Reopen:
		s.resetContent(action.Diversion.File.Version, 1)
	case Discard, ReleaseContent:
		s.resetContent(s.content.Version, s.content.BaseSize)
	case ScheduleAppendCommit:
		s.hasAppendTimer = true
	case ScheduleRetry:
		s.retryHandles = append(s.retryHandles, s.file.Open(false))
	}
	return nil
}

func (s *simulator) applyChange(c *change) {
	if s.content.Size++; c.isTruncation {
		s.content.Size, s.content.HasEditedAppends = 0, s.content.HasEditedAppends || s.content.HasAppends
		for _, removed := range s.draftChanges {
			removed.isOfKilledOpener, removed.isTruncation = false, !removed.isAppend
		}
	}
	s.content.HasAppends = c.isAppend || s.content.HasAppends && !c.isTruncation
	s.draftChanges = append(s.draftChanges, c)
}

func (s *simulator) commitDraft() {
	diversion := s.file.GetDiversion()
	for _, c := range s.draftChanges {
		if c.isPublished = diversion == nil; diversion != nil && c.isAppend {
			s.divertedAppends = append(s.divertedAppends, c)
			diversion.Appends = append(diversion.Appends, cowstore.Range{Length: 1})
		}
	}
	s.resetContent(s.content.Version+1, s.content.Size)
}

func (s *simulator) resetContent(version cowstore.Version, size int64) {
	s.content = Content{Version: version, BaseVersion: version, Size: size, BaseSize: size}
	s.hasDraft, s.hasFailedSave, s.draftChanges = false, false, nil
}

// startProcess forks parentID, whose descriptors the child inherits. parentID may be 0.
func (s *simulator) startProcess(parentID int) int {
	s.lastProcessID++
	s.processes[s.lastProcessID] = process.State{ProcessID: s.lastProcessID, ParentID: parentID}
	for _, h := range s.handles {
		if h.holders[parentID] {
			h.holders[s.lastProcessID] = true
		}
	}
	return s.lastProcessID
}

// endProcess closes the descriptors of a process that ends with status, reaps it, and returns the first error.
func (s *simulator) endProcess(processID int, status syscall.WaitStatus, closeFile func(*openFile) error) (err error) {
	state := s.processes[processID]
	state.IsExiting, state.IsKilled, state.ExitStatus = true, process.IsKillStatus(status), status
	s.processes[processID] = state
	for _, c := range s.draftChanges {
		if state.IsKilled && !c.isAppend && !c.isTruncation && c.processID == processID && c.handle.holders[processID] &&
			c.handle.opener.ProcessID == processID {
			c.isOfKilledOpener = true
		}
	}
	for _, h := range s.handles {
		if state.IsKilled {
			h.changes = slices.DeleteFunc(h.changes, func(c *change) bool { return c.processID == processID && !c.isAppend })
		}
		if h.holders[processID] {
			err = cmp.Or(err, closeFile(h))
		}
	}
	delete(s.processes, processID)
	for childID, child := range s.processes {
		if child.ParentID == processID {
			child.ParentID = 0
			s.processes[childID] = child
		}
	}
	return err
}

func (s *simulator) openFile(processID int, isAppending, canMap bool) *openFile {
	h, older := &openFile{Handle: s.file.Open(true), holders: map[int]bool{processID: true}}, process.Set{}
	for olderID := range s.processes {
		older[olderID] = 1
	}
	h.SetOpener(process.Opener{ProcessID: processID, OlderProcesses: older, IsAppending: isAppending, CanMap: canMap})
	s.handles = append(s.handles, h)
	return h
}

func (s *simulator) changeFile(h *openFile, processID int, isTruncation bool) (err error) {
	c := &change{handle: h, processID: processID, isTruncation: isTruncation}
	switch c.isAppend = h.opener.IsAppending && !isTruncation; {
	case isTruncation:
		_ = s.run(s.file.Truncate(), nil)
		err = s.run(h.Edit(processID), c)
	case c.isAppend:
		err = s.run(h.Append(processID), c)
	default:
		err = s.run(h.Write(processID), c)
	}
	if err == nil {
		h.changes = append(h.changes, c)
	}
	return err
}

func (s *simulator) syncFile(h *openFile, processID int) error {
	if err := h.PrepareSync(processID); err != nil {
		return err
	}
	return s.run(h.Sync(), nil)
}

// closeFile serves a FLUSH. Unless keepsDescriptor, the process has no other descriptor of the handle.
func (s *simulator) closeFile(h *openFile, processID int, keepsDescriptor bool) (isLast bool, err error) {
	if !keepsDescriptor {
		delete(h.holders, processID)
	}
	closer, mayBeLast := h.RecordFlush(processID, s.processes[processID], nil)
	if !mayBeLast {
		return false, nil
	}
	if closer.IsProducer {
		if err := s.run(s.file.PublishAppends(), nil); err != nil {
			return false, err
		}
	}
	search, holder := h.PlanSearch(closer), process.Holder{}
	for _, other := range s.handles {
		if search != nil && slices.Contains(search.handles, other.Handle) {
			holder.IsHeld = holder.IsHeld || len(other.holders) > 0 || other.mapperID != 0
			holder.MapperID = cmp.Or(holder.MapperID, other.mapperID)
		}
	}
	isLast = h.RecordSearch(closer, search, holder)
	return isLast, s.run(h.Close(closer, isLast), nil)
}

func (s *simulator) releaseFile(h *openFile) error {
	if len(h.holders) > 0 {
		panic(fmt.Sprint("release of a handle with the holders ", slices.Sorted(maps.Keys(h.holders))))
	}
	h.mapperID = 0
	defer func() { s.handles = slices.DeleteFunc(s.handles, func(other *openFile) bool { return other == h }) }()
	return s.run(h.Release(), nil)
}

func (s *simulator) lockFile(h *openFile, processID int) error {
	h.RecordLockRequest()
	holder := &LockHolder{Handle: h.Handle, ProcessID: processID, CreatedAt: s.Now()}
	err := s.run(h.Lock("/file"), nil)
	if err == nil {
		h.lockHolder = holder
	}
	return err
}

// unlockFile releases an exclusive lock on the whole file.
func (s *simulator) unlockFile(h *openFile) error {
	holder := *h.lockHolder
	h.lockHolder = nil
	s.file.DismissKills(holder.ProcessID)
	err := s.run(s.file.Unlock(Unlock{
		Holder: holder, HasChangedUnderLock: true, ReleasesExclusiveRange: true, MayBeObserved: func() bool { return false },
	}), nil)
	return cmp.Or(err, s.file.TakeLockFailure(holder, false))
}

func (s *simulator) fireAppendTimer() error {
	s.hasAppendTimer = false
	return s.run(s.file.FireAppendTimer(), nil)
}

func (s *simulator) fireRetryTimer() error {
	err := s.run(s.file.FireRetryTimer(), nil)
	if !s.file.NeedsRetry() {
		h := s.retryHandles[0]
		s.retryHandles = s.retryHandles[1:]
		err = cmp.Or(err, s.run(h.Release(), nil))
	}
	return err
}
