package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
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
	// hasFatalSignal means that the thread dies at the end of its system call.
	hasFatalSignal bool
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
	state.hasFatalSignal = deliverableSignals&(1<<unix.SIGKILL>>1) != 0
	if err != nil || bytes.Contains(status, []byte("\nVmSize:")) {
		// Unlike status, stat waits for an execve, which may be waiting for the FLUSH of a close-on-exec descriptor.
		return state, err
	}
	state.isExiting = true
	// The state is X during the reaping.
	state.isZombie = (bytes.Contains(status, []byte("\nState:\tZ")) || bytes.Contains(status, []byte("\nState:\tX"))) &&
		parseField("Threads", 10) <= 1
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
	// That also gives EACCES if the thread is reaped during the call.
	if _, err := os.Readlink(getProcPath(threadID, "cwd")); errors.Is(err, os.ErrPermission) && !isReaped(threadID) {
		flags, err := strconv.Atoi(string(fields[flagsIndex]))
		return flags&signaledFlag != 0, 0, err
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, 0, err
	}
	exitCode, err := strconv.Atoi(string(fields[exitCodeIndex]))
	status = syscall.WaitStatus(exitCode)
	return isKillStatus(status), status, err
}

// getExitStatus knows the status of a reaped process from Linux 6.15 on.
func getExitStatus(pidfd int) (status syscall.WaitStatus, isKnown bool) {
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	err := unix.IoctlPidfdInfo(pidfd, &info)
	return syscall.WaitStatus(info.Exit_code), err == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0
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

// hasNoAppendFlag reports whether the thread is known to wait in a pwritev2 with RWF_NOAPPEND, which no request shows.
// It needs the permission to trace the thread.
func hasNoAppendFlag(threadID int) bool {
	fields := readSystemCall(threadID)
	const flagsArgumentIndex = 6
	if len(fields) <= flagsArgumentIndex || fields[0] != strconv.Itoa(unix.SYS_PWRITEV2) {
		return false
	}
	flags, _ := strconv.ParseUint(fields[flagsArgumentIndex], 0, 64)
	return flags&unix.RWF_NOAPPEND != 0
}

// readSystemCall returns the decimal number and the hexadecimal arguments of the call in which the thread waits for the
// mount, or nothing if the mount may not trace it.
func readSystemCall(threadID int) (fields []string) {
	closeBackoff.Retry(context.Background(), sched.System, time.Second, func() bool {
		call, _ := os.ReadFile(getProcPath(threadID, "syscall"))
		fields = strings.Fields(string(call))
		return !slices.Contains(fields, "running")
	})
	return fields
}
