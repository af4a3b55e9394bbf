package process

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// A thread that has sent its request may still be running, and then shows no system call.
var sleepBackoff = sched.Backoff{Initial: 2 * time.Millisecond, Limit: 64 * time.Millisecond}

// ReadWriteCount implements CallInspector.
func (p *Proc) ReadWriteCount(threadID int) (uint64, error) {
	root, err := procfs.NewFS(p.getRoot())
	if err != nil {
		return 0, err
	}
	thread, err := root.Thread(threadID, threadID)
	if err != nil {
		return 0, err
	}
	counters, err := thread.IO()
	return counters.SyscW, err
}

// HasNoAppendFlag implements CallInspector.
func (p *Proc) HasNoAppendFlag(threadID int) bool {
	const flagsArgumentIndex = 6
	call := p.readSystemCall(threadID)
	if len(call) <= flagsArgumentIndex || call[0] != strconv.Itoa(unix.SYS_PWRITEV2) {
		return false
	}
	flags, _ := strconv.ParseUint(call[flagsArgumentIndex], 0, 64)
	return flags&unix.RWF_NOAPPEND != 0
}

// IsWaitingForDescriptionLock implements CallInspector.
func (p *Proc) IsWaitingForDescriptionLock(threadID int) bool {
	const commandIndex = 2
	call := p.readSystemCall(threadID)
	return len(call) > commandIndex && call[0] == strconv.Itoa(unix.SYS_FCNTL) &&
		call[commandIndex] == fmt.Sprintf("%#x", unix.F_OFD_SETLKW)
}

// readSystemCall returns the decimal number and the hexadecimal arguments of the call in which the thread waits for the
// mount, or nothing if the mount may not trace it.
func (p *Proc) readSystemCall(threadID int) (fields []string) {
	sleepBackoff.Retry(context.Background(), sched.System, time.Second, func() bool {
		call, _ := os.ReadFile(p.getPath(threadID, "syscall"))
		fields = strings.Fields(string(call))
		return !slices.Contains(fields, "running")
	})
	return fields
}

// CanOverrideMode implements CallInspector.
func (*Proc) CanOverrideMode(threadID int) bool {
	var capabilities [2]unix.CapUserData
	thread := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3, Pid: int32(threadID)}
	return unix.Capget(&thread, &capabilities[0]) == nil && capabilities[0].Effective&(1<<unix.CAP_DAC_OVERRIDE) != 0
}
