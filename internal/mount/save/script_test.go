package save

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// A file in testdata has scenarios, which blank lines separate. Each begins with a comment and with a clean file of one
// byte. A line is a command and, after "=>", the expected actions, result and state. A line without "=>" is expected to
// succeed, with no actions but the silentActions. The first use of a process name starts a process without a parent.

var silentActions = []ActionKind{CreateDraft, ApplyChange, AcceptChange, ReleaseContent}

var errorsByName = map[string]error{
	"conflict": errcode.Conflict, "outage": errcode.Unavailable, "unknown": errcode.OutcomeUnknown,
	"no-space": errcode.NoSpace, "lock-lost": errcode.LockLost, "too-large": syscall.EFBIG, "killed": ErrWriterKilled,
	"abandoned": ErrAbandoned, "unmounted": errUnmounted, "may-be-committed": errMayBeCommitted,
}

type interpreter struct {
	*simulator
	processIDs  map[string]int
	openFiles   map[string]*openFile
	nextResults map[string][]error
	actions     []string
}

func newInterpreter() *interpreter {
	i := &interpreter{
		simulator: newSimulator(), processIDs: map[string]int{}, openFiles: map[string]*openFile{},
		nextResults: map[string][]error{},
	}
	i.chooseResult = func(kind ActionKind) (err error) {
		if results := i.nextResults[actionNames[kind]]; len(results) > 0 {
			err, i.nextResults[actionNames[kind]] = results[0], results[1:]
		}
		return err
	}
	i.observe = func(action Action) {
		if action.Kind == Divert {
			i.actions = append(i.actions, "Divert:"+string(action.Label))
		} else if !slices.Contains(silentActions, action.Kind) {
			i.actions = append(i.actions, actionNames[action.Kind])
		}
	}
	return i
}

func (i *interpreter) getProcessID(name string) int {
	if i.processIDs[name] == 0 {
		i.processIDs[name] = i.startProcess(0)
	}
	return i.processIDs[name]
}

// runMountCommand runs a command that names no process.
func (i *interpreter) runMountCommand(command string, arguments []string) (isKnown bool, err error) {
	switch command {
	case "fail-next":
		i.nextResults[arguments[0]] = append(i.nextResults[arguments[0]], errorsByName[arguments[1]])
	case "use-database":
		i.isDatabase = true
	case "lapse":
		i.lapse = errcode.LockLost
	case "abandon":
		i.openFiles[arguments[0]].Abandon()
	case "unlink":
		i.file.Unlink()
	case "rename":
		err = i.run(i.file.Rename(), nil)
	case "restart":
		action, _ := i.file.Restart()
		err = i.run(action, nil)
	case "writeback":
		err = i.run(i.openFiles[arguments[0]].WriteBack(func() []LockHolder { return nil }), &change{})
	case "release":
		err = i.releaseFile(i.openFiles[arguments[0]])
	case "append-timer":
		err = i.fireAppendTimer()
	case "retry-timer":
		err = i.fireRetryTimer()
	case "unmount":
		i.isUnmounting = true
		err = i.run(i.file.Unmount(), nil)
	default:
		return false, nil
	}
	return true, err
}

// runProcessCommand runs "PROCESS COMMAND OPERAND [FLAG]".
func (i *interpreter) runProcessCommand(t *testing.T, words []string) (err error) {
	processID, operand := i.getProcessID(words[0]), words[2]
	closeFile := func(h *openFile) error {
		_, err := i.closeFile(h, processID, words[1] == "close-duplicate")
		return err
	}
	switch h := i.openFiles[operand]; words[1] {
	case "fork":
		i.processIDs[operand] = i.startProcess(processID)
	case "open":
		i.openFiles[operand] = i.openFile(processID, slices.Contains(words, "O_APPEND"), slices.Contains(words, "O_RDWR"))
	case "write", "truncate":
		err = i.changeFile(h, processID, words[1] == "truncate")
	case "map":
		h.mapperID = processID
	case "fsync":
		err = i.syncFile(h, processID)
	case "close", "close-duplicate":
		err = closeFile(h)
	case "lock":
		err = i.lockFile(h, processID)
	case "unlock":
		err = i.unlockFile(h)
	case "exit":
		status := syscall.WaitStatus(syscall.SIGKILL)
		if code, parseError := strconv.Atoi(operand); parseError == nil {
			status = syscall.WaitStatus(code << 8)
		}
		err = i.endProcess(processID, status, closeFile)
	default:
		t.Fatalf("unknown command %q", words[1])
	}
	return err
}

func nameError(err error) string {
	for name, class := range errorsByName {
		if errors.Is(err, class) {
			return name
		}
	}
	if err != nil {
		return err.Error()
	}
	return "ok"
}

func runScenario(t *testing.T, lines []string) {
	i := newInterpreter()
	for _, line := range lines {
		command, expected, hasExpectation := strings.Cut(line, "=>")
		words := strings.Fields(command)
		isKnown, err := i.runMountCommand(words[0], words[1:])
		if !isKnown {
			err = i.runProcessCommand(t, words)
		}
		if actual := append(i.actions, nameError(err)); hasExpectation {
			require.Equal(t, strings.Fields(expected), append(actual, string(i.file.GetState())), line)
		} else {
			require.Equal(t, []string{"ok"}, actual, line)
		}
		i.actions = nil
	}
}

func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for scenario := range strings.SplitSeq(strings.TrimSpace(string(content)), "\n\n") {
			lines := strings.Split(scenario, "\n")
			t.Run(filepath.Base(path)+"/"+strings.TrimPrefix(lines[0], "# "), func(t *testing.T) { runScenario(t, lines[1:]) })
		}
	}
}
