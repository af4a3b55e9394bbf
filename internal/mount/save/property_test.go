package save

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

var seedCount = flag.Uint64("seed-count", 5000, "number of random schedules of TestInvariants")

const stepCount = 60

// fallibleResults are the errors that the cluster can cause in each action.
var fallibleResults = map[ActionKind][]error{
	CreateDraft:    {errcode.Unavailable},
	ResolveCommit:  {errcode.OutcomeUnknown},
	ApplyChange:    {errcode.Unavailable, errcode.NoSpace, syscall.EFBIG},
	AcceptChange:   {errcode.QuotaExceeded},
	Commit:         {errcode.Conflict, errcode.Conflict, errcode.Unavailable, errcode.OutcomeUnknown, errcode.NoSpace},
	DetectConflict: {errcode.Conflict},
	Reopen:         {errcode.Unavailable, errcode.Conflict},
}

// schedule runs random events, and checks the package's guarantees against what the simulated kernel knows.
type schedule struct {
	*simulator
	t      *testing.T
	random *rand.Rand
	// event is the running one, and trace has all events and actions so far.
	event string
	trace []string
	// failurePercent of the fallible actions fail.
	failurePercent int
	// reached has the states and the actions of all schedules.
	reached map[string]bool
}

func (s *schedule) require(isSatisfied bool, violation string) {
	if !isSatisfied {
		s.t.Fatalf("%s:\n%s", violation, strings.Join(s.trace, "\n"))
	}
}

func (s *schedule) beginEvent(event string, operands ...any) {
	s.event, s.trace = event, append(s.trace, fmt.Sprint(event, " ", operands))
}

func pickElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (s *schedule) pickResult(kind ActionKind) error {
	if s.random.IntN(100) >= s.failurePercent {
		return nil
	}
	err := pickElement(s.random, fallibleResults[kind])
	s.trace = append(s.trace, fmt.Sprint("    fails: ", err))
	s.hasFailedSave = s.hasFailedSave || kind == ApplyChange && !errors.Is(err, syscall.EFBIG)
	return err
}

func (s *schedule) checkAction(action Action) {
	s.trace, s.reached[actionNames[action.Kind]] = append(s.trace, "  "+actionNames[action.Kind]), true
	switch action.Kind {
	case CreateDraft, Reopen:
		s.require(!s.hasDraft, "a draft would be replaced")
	case ReleaseContent:
		s.require(!s.hasDraft || s.content.Size == 0 || s.file.IsUnlinked(), "a draft is dropped without a copy")
	case Commit:
		s.require(s.hasDraft && !s.file.IsUnlinked(), "there is nothing to commit")
		if s.file.GetDiversion() == nil && !s.isDatabase {
			s.checkPublication()
		}
	}
}

func (s *schedule) checkPublication() {
	isExplicit := s.event == "fsync" || s.event == "unlock" || s.event == "rename"
	s.require(!s.hasFailedSave, "a save is published after its failure")
	for _, c := range s.draftChanges {
		s.require(isExplicit || c.isAppend || c.handle == nil || len(c.handle.holders) == 0,
			"the edit of an open handle is published")
		s.require(!c.isOfKilledOpener || s.event == "fsync", "the write of a killed opener is published")
	}
}

// checkResult follows a call that promises the handle's changes to be stored, unless it returns an error.
func (s *schedule) checkResult(h *openFile, err error) {
	isLost := func(c *change) bool { return !c.isPublished }
	s.require(err != nil || s.file.IsUnlinked() || !slices.ContainsFunc(h.changes, isLost),
		"a call succeeds although a change is not stored")
	h.changes = nil
}

func (s *schedule) closeAndCheck(h *openFile, processID int, keepsDescriptor bool) error {
	s.beginEvent("close", h.name, processID, keepsDescriptor)
	isLast, err := s.closeFile(h, processID, keepsDescriptor)
	isEdit := func(c *change) bool { return !c.isAppend }
	if isLast && IsTransient(err) && s.file.HasEdits() && slices.ContainsFunc(s.draftChanges, isEdit) {
		s.hasFailedSave = true
	}
	if isLast || err != nil {
		s.checkResult(h, err)
	}
	return err
}

func (s *schedule) endAndCheck(processID int, status syscall.WaitStatus) {
	s.beginEvent("exit", processID, status)
	_ = s.endProcess(processID, status, func(h *openFile) error { return s.closeAndCheck(h, processID, false) })
}

// runHandleStep ignores the errors that checkResult does not need, as a careless program does.
func (s *schedule) runHandleStep(h *openFile) {
	if len(h.holders) == 0 {
		s.beginEvent("release", h.name)
		_ = s.releaseFile(h)
		return
	}
	processID := pickElement(s.random, slices.Sorted(maps.Keys(h.holders)))
	switch choice := s.random.IntN(20); {
	case choice < 10:
		s.beginEvent(map[bool]string{false: "write", true: "truncate"}[choice < 2], h.name, processID)
		_ = s.changeFile(h, processID, choice < 2)
	case choice < 12:
		s.beginEvent("fsync", h.name, processID)
		s.checkResult(h, s.syncFile(h, processID))
	case choice < 16:
		_ = s.closeAndCheck(h, processID, choice == 12)
	case choice == 16:
		s.beginEvent("abandon", h.name)
		h.Abandon()
	case h.lockHolder == nil:
		s.beginEvent("lock", h.name, processID)
		if err := s.lockFile(h, processID); err != nil {
			s.checkResult(h, err)
		}
	default:
		s.beginEvent("unlock", h.name)
		if err := s.unlockFile(h); err != nil {
			for _, other := range s.handles {
				// The holder's process may own several handles.
				other.changes = nil
			}
		}
	}
}

func (s *schedule) runStep() {
	processID := pickElement(s.random, append(slices.Sorted(maps.Keys(s.processes)), 0))
	switch choice := s.random.IntN(100); {
	case choice < 10 || processID == 0:
		s.beginEvent("fork", processID, s.startProcess(processID))
	case choice < 20 || len(s.handles) == 0:
		// A diverted, failed or unlinked inode has lost its name.
		if state := s.file.GetState(); state != StateDiverted && state != StateFailed && state != StateUnlinked {
			h := s.openFile(processID, s.random.IntN(3) == 0, false)
			h.name = fmt.Sprintf("handle%d(isAppending=%t)", len(s.trace), h.opener.IsAppending)
			s.beginEvent("open", h.name, processID)
		}
	case choice < 28:
		s.endAndCheck(processID, pickElement(s.random, []syscall.WaitStatus{0, 1 << 8, 124 << 8, 143 << 8, 9, 9}))
	case choice < 33 && s.hasAppendTimer:
		s.beginEvent("append-timer")
		_ = s.fireAppendTimer()
	case choice < 38 && len(s.retryHandles) > 0:
		s.beginEvent("retry-timer")
		_ = s.fireRetryTimer()
	case choice == 38:
		s.beginEvent("rename")
		_ = s.run(s.file.Rename(), nil)
	case choice == 39:
		s.beginEvent("restart")
		action, _ := s.file.Restart()
		_ = s.run(action, nil)
	case choice == 40 && s.random.IntN(4) == 0:
		s.beginEvent("unlink")
		s.file.Unlink()
	default:
		s.runHandleStep(pickElement(s.random, s.handles))
	}
	s.require(s.hasDraft == (s.file.draft != nil), "the state machine disagrees about the existence of a draft")
	s.reached[string(s.file.GetState())] = true
}

// finish requires that nothing remains once the cluster has recovered and all processes have ended.
func (s *schedule) finish() {
	s.failurePercent = 0
	for _, processID := range slices.Sorted(maps.Keys(s.processes)) {
		s.endAndCheck(processID, 0)
	}
	for len(s.handles) > 0 {
		s.runHandleStep(s.handles[0])
	}
	for range len(s.retryHandles) {
		s.beginEvent("retry-timer")
		_ = s.fireRetryTimer()
	}
	s.require(!s.hasDraft && !s.file.HasHandles(), "a draft or a handle remains")
}

func TestInvariants(t *testing.T) {
	reached := map[string]bool{}
	for seed := range *seedCount {
		s := &schedule{simulator: newSimulator(), t: t, random: rand.New(rand.NewPCG(seed, 0)), reached: reached}
		s.chooseResult, s.observe, s.trace = s.pickResult, s.checkAction, []string{fmt.Sprint("seed ", seed)}
		s.failurePercent, s.isDatabase = pickElement(s.random, []int{0, 3, 15}), s.random.IntN(8) == 0
		for range stepCount {
			s.runStep()
		}
		s.finish()
	}
	for _, name := range actionNames {
		require.Contains(t, reached, name)
	}
	for _, state := range []State{
		StateClean, StateAppending, StateEditing, StateKilled, StateDiverted, StateUnlinked, StateFailed,
	} {
		require.Contains(t, reached, string(state))
	}
}
