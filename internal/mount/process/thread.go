package process

import (
	"bytes"
	"errors"
	"os"
	"strconv"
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
	// terminatingSignals is a mask in the format of SigPnd. Any other fatal signal appears there as SIGKILL.
	terminatingSignals = (1<<unix.SIGHUP | 1<<unix.SIGINT | 1<<unix.SIGQUIT | 1<<unix.SIGKILL | 1<<unix.SIGTERM) >> 1
)

// InspectThread implements Table. An exiting thread records its exit code, drops its memory and then closes its
// descriptors, waiting for each FLUSH.
func (p *Proc) InspectThread(threadID int) (state State, err error) {
	status, err := os.ReadFile(p.getPath(threadID, "status"))
	parseField := func(name string, base int) (value uint64) {
		if _, rest, _ := bytes.Cut(status, []byte("\n"+name+":\t")); err == nil {
			value, err = strconv.ParseUint(string(rest[:max(0, bytes.IndexAny(rest, "\t\n"))]), base, 64)
		}
		return value
	}
	state = State{
		ProcessID: int(parseField("Tgid", 10)), ParentID: int(parseField("PPid", 10)), UserID: int(parseField("Uid", 10)),
	}
	deliverableSignals := (parseField("SigPnd", 16) | parseField("ShdPnd", 16)) &^ parseField("SigBlk", 16)
	state.HasTerminatingSignal = deliverableSignals&terminatingSignals != 0
	state.HasFatalSignal = deliverableSignals&(1<<unix.SIGKILL>>1) != 0
	if err != nil || bytes.Contains(status, []byte("\nVmSize:")) {
		// Unlike status, stat waits for an execve, which may be waiting for the FLUSH of a close-on-exec descriptor.
		return state, err
	}
	state.IsExiting = true
	// The state is X during the reaping.
	state.IsZombie = (bytes.Contains(status, []byte("\nState:\tZ")) || bytes.Contains(status, []byte("\nState:\tX"))) &&
		parseField("Threads", 10) <= 1
	state.IsKilled, state.ExitStatus, err = p.inspectExit(threadID)
	return state, err
}

// readStatFields returns the fields that follow the command name in /proc/PID/stat. It waits for an execve.
func (p *Proc) readStatFields(threadID int) ([][]byte, error) {
	stat, err := os.ReadFile(p.getPath(threadID, "stat"))
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]), err
}

// IsForkWithoutExec implements Table.
func (p *Proc) IsForkWithoutExec(processID int) bool {
	fields, err := p.readStatFields(processID)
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

// IsStartedAfter implements Table. It compares the IDs, which must be less than half of the ID space apart.
func (p *Proc) IsStartedAfter(processID, otherID int) bool {
	distance, maxID := processID-otherID, getMaxProcessID()
	if maxID > 0 && max(distance, -distance) > maxID/2 {
		return distance < 0
	}
	return distance > 0
}

func (p *Proc) inspectExit(threadID int) (isKilled bool, status syscall.WaitStatus, err error) {
	fields, err := p.readStatFields(threadID)
	if err != nil {
		return false, 0, err
	}
	// Without ptrace access, as to a non-dumpable process, exit_code reads as 0. The cwd link has the same access check.
	// That also gives EACCES if the thread is reaped during the call.
	if _, err := os.Readlink(p.getPath(threadID, "cwd")); errors.Is(err, os.ErrPermission) && !p.IsReaped(threadID) {
		flags, err := strconv.Atoi(string(fields[flagsIndex]))
		return flags&signaledFlag != 0, 0, err
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, 0, err
	}
	exitCode, err := strconv.Atoi(string(fields[exitCodeIndex]))
	status = syscall.WaitStatus(exitCode)
	return IsKillStatus(status), status, err
}

// pidfdWatch is the ExitWatch of Proc.
type pidfdWatch struct{ *os.File }

// WatchExit implements Table.
func (*Proc) WatchExit(processID int) ExitWatch {
	pidfd, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return nil
	}
	return pidfdWatch{os.NewFile(uintptr(pidfd), "pidfd")}
}

// GetStatus implements ExitWatch.
func (w pidfdWatch) GetStatus() (status syscall.WaitStatus, isKnown bool) {
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	err := unix.IoctlPidfdInfo(int(w.Fd()), &info)
	return syscall.WaitStatus(info.Exit_code), err == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0
}

// IsKillStatus reports whether a process has died by a signal, or has exited as one does that catches a fatal signal.
func IsKillStatus(status syscall.WaitStatus) bool {
	signal := status.ExitStatus() - signalExitBase
	return status.Signaled() || signal > 0 && signal <= int(unix.SIGSYS)
}

// IsReaped implements Table. It needs neither a descriptor nor a permission.
func (p *Proc) IsReaped(threadID int) bool {
	_, err := unix.Getpgid(threadID)
	return errors.Is(err, unix.ESRCH)
}
