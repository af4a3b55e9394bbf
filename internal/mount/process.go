package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// The indexes of flags and exit_code among the fields that follow the command name in /proc/PID/stat.
	flagsIndex, exitCodeIndex = 6, 49
	// signaledFlag is PF_SIGNALED: the thread has not called exit itself.
	signaledFlag = 0x400
	// forkWithoutExecFlag is PF_FORKNOEXEC.
	forkWithoutExecFlag = 0x40
	// A shell or a runtime that catches a fatal signal exits with signalExitBase plus the signal's number.
	signalExitBase = 128
	// timeoutExitStatus is how timeout(1) reports that it has killed its command.
	timeoutExitStatus = 124
	// terminatingSignals is a mask in the format of SigPnd. Any other fatal signal appears there as SIGKILL.
	terminatingSignals = (1<<unix.SIGHUP | 1<<unix.SIGINT | 1<<unix.SIGQUIT | 1<<unix.SIGKILL | 1<<unix.SIGTERM) >> 1
)

// getProcRoot is called once for each access to /proc. Tests replace it to make one access fail.
var getProcRoot = func() string { return procfs.DefaultMountPoint }

func getProcPath(threadID int, name string) string {
	return fmt.Sprintf("%s/%d/%s", getProcRoot(), threadID, name)
}

// threadState describes a thread at one moment.
type threadState struct {
	processID, parentID, userID int
	// hasTerminatingSignal means that one of terminatingSignals is pending and not blocked.
	hasTerminatingSignal bool
	// isKilled implies isExiting.
	isExiting, isKilled bool
	exitStatus          syscall.WaitStatus
	// isZombie means that all threads have ended, so the FLUSH of each descriptor has been served.
	isZombie bool
}

// hasOrdinaryStatus reports whether the thread exits with a status that reports neither its own kill nor a child's.
func (s threadState) hasOrdinaryStatus() bool {
	return s.isExiting && !s.isKilled && s.exitStatus.ExitStatus() != timeoutExitStatus
}

// inspectThread also accepts a process ID. An exiting thread records its exit code, drops its memory and then closes
// its descriptors, waiting for each FLUSH, so the code is readable while the FLUSH is being served.
func inspectThread(threadID int) (state threadState, err error) {
	status, err := os.ReadFile(getProcPath(threadID, "status"))
	parseField := func(name string, base int) (value uint64) {
		if _, rest, _ := bytes.Cut(status, []byte("\n"+name+":\t")); err == nil {
			value, err = strconv.ParseUint(string(rest[:max(0, bytes.IndexAny(rest, "\t\n"))]), base, 64)
		}
		return value
	}
	state = threadState{
		processID: int(parseField("Tgid", 10)), parentID: int(parseField("PPid", 10)), userID: int(parseField("Uid", 10)),
	}
	deliverableSignals := (parseField("SigPnd", 16) | parseField("ShdPnd", 16)) &^ parseField("SigBlk", 16)
	state.hasTerminatingSignal = deliverableSignals&terminatingSignals != 0
	if err != nil || bytes.Contains(status, []byte("\nVmSize:")) {
		// Unlike status, stat waits for an execve, which may be waiting for the FLUSH of a close-on-exec descriptor.
		return state, err
	}
	state.isExiting = true
	state.isZombie = bytes.Contains(status, []byte("\nState:\tZ")) && parseField("Threads", 10) == 1
	state.isKilled, state.exitStatus, err = inspectExit(threadID)
	return state, err
}

// readStatFields returns the fields that follow the command name in /proc/PID/stat. It waits for an execve.
func readStatFields(threadID int) ([][]byte, error) {
	stat, err := os.ReadFile(getProcPath(threadID, "stat"))
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]), err
}

// isForkWithoutExec reports whether an exiting process has run the program of its parent.
func isForkWithoutExec(processID int) bool {
	fields, err := readStatFields(processID)
	if err != nil {
		return false
	}
	flags, _ := strconv.Atoi(string(fields[flagsIndex]))
	return flags&forkWithoutExecFlag != 0
}

// getMaxProcessID returns the value at which process IDs wrap around, or 0.
var getMaxProcessID = sync.OnceValue(func() int {
	content, _ := os.ReadFile(procfs.DefaultMountPoint + "/sys/kernel/pid_max")
	maxID, _ := strconv.Atoi(string(bytes.TrimSpace(content)))
	return maxID
})

// isStartedAfter compares two processes by their IDs, which must be less than half of the ID space apart.
func isStartedAfter(processID, otherID int) bool {
	distance, maxID := processID-otherID, getMaxProcessID()
	if maxID > 0 && max(distance, -distance) > maxID/2 {
		return distance < 0
	}
	return distance > 0
}

func inspectExit(threadID int) (isKilled bool, status syscall.WaitStatus, err error) {
	fields, err := readStatFields(threadID)
	if err != nil {
		return false, 0, err
	}
	// Without ptrace access, as to a non-dumpable process, exit_code reads as 0. The cwd link has the same access check.
	if _, err := os.Readlink(getProcPath(threadID, "cwd")); errors.Is(err, os.ErrPermission) {
		flags, err := strconv.Atoi(string(fields[flagsIndex]))
		return flags&signaledFlag != 0, 0, err
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, 0, err
	}
	exitCode, err := strconv.Atoi(string(fields[exitCodeIndex]))
	status = syscall.WaitStatus(exitCode)
	return isKillStatus(status), status, err
}

func isKillStatus(status syscall.WaitStatus) bool {
	signal := status.ExitStatus() - signalExitBase
	return status.Signaled() || signal > 0 && signal <= int(unix.SIGSYS)
}

// listAncestors ends at the first process that cannot be inspected.
func listAncestors(state threadState) (processIDs []int) {
	for ; state.parentID != 0; state = inspectProcess(state.parentID) {
		processIDs = append(processIDs, state.parentID)
	}
	return processIDs
}

// isReaped reports whether a thread no longer exists. It needs neither a descriptor nor a permission.
func isReaped(threadID int) bool {
	_, err := unix.Getpgid(threadID)
	return errors.Is(err, unix.ESRCH)
}

// inspectProcess reports a process that exists and cannot be inspected as killed.
func inspectProcess(processID int) threadState {
	state, err := inspectThread(processID)
	if err != nil {
		return threadState{processID: processID, isKilled: !isReaped(processID)}
	}
	return state
}

// fileIdentity is a file's st_dev and st_ino.
type fileIdentity struct{ device, inodeNumber uint64 }

// identifyFile follows symbolic links. It uses cached attributes, so it sends no request to any file system.
func identifyFile(path string) (fileIdentity, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	return fileIdentity{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}, err
}

// findWritableDescriptor returns the open flags of a descriptor through which the process can write to file, or 0. It
// skips those that have one of ignoredFlags.
func findWritableDescriptor(processID int, file fileIdentity, ignoredFlags int) (flags int, err error) {
	descriptors, err := os.ReadDir(getProcPath(processID, "fd"))
	for _, descriptor := range descriptors {
		switch flags, err := readOpenFlags(processID, descriptor.Name(), file); {
		case errors.Is(err, os.ErrNotExist):
			// The descriptor has just been closed.
		case err != nil || flags&unix.O_ACCMODE != unix.O_RDONLY && flags&ignoredFlags == 0:
			return flags, err
		}
	}
	return 0, err
}

// hasPathDescriptor reports whether the process is known to have opened file with O_PATH.
func hasPathDescriptor(processID int, file fileIdentity) bool {
	descriptors, _ := os.ReadDir(getProcPath(processID, "fd"))
	return slices.ContainsFunc(descriptors, func(descriptor os.DirEntry) bool {
		flags, _ := readOpenFlags(processID, descriptor.Name(), file)
		return flags&unix.O_PATH != 0
	})
}

var queuedDescriptorPattern = regexp.MustCompile(`\nscm_fds:\s+[1-9]`)

// hasQueuedDescriptor reports whether a Unix socket of the process has an SCM_RIGHTS message that is not received yet.
func hasQueuedDescriptor(processID int) bool {
	descriptors, _ := os.ReadDir(getProcPath(processID, "fd"))
	return slices.ContainsFunc(descriptors, func(descriptor os.DirEntry) bool {
		if target, _ := os.Readlink(getProcPath(processID, "fd/"+descriptor.Name())); !strings.HasPrefix(target, "socket:") {
			return false
		}
		info, _ := os.ReadFile(getProcPath(processID, "fdinfo/"+descriptor.Name()))
		return queuedDescriptorPattern.Match(info)
	})
}

// readOpenFlags returns 0 if descriptor does not refer to file.
func readOpenFlags(processID int, descriptor string, file fileIdentity) (flags int, err error) {
	if identity, err := identifyFile(getProcPath(processID, "fd/"+descriptor)); err != nil || identity != file {
		return 0, err
	}
	info, err := os.ReadFile(getProcPath(processID, "fdinfo/"+descriptor))
	if err == nil {
		_, err = fmt.Sscanf(string(info), "pos: %d\nflags: %o", new(int64), &flags)
	}
	return flags, err
}

func hasWritableMapping(processID int, file fileIdentity) (bool, error) {
	root, err := procfs.NewFS(getProcRoot())
	if err != nil {
		return false, err
	}
	process, err := root.Proc(processID)
	if err != nil {
		return false, err
	}
	mappings, err := process.ProcMaps()
	return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return mapping.Perms.Shared && mapping.Perms.Write && file == fileIdentity{mapping.Dev, mapping.Inode}
	}), err
}
