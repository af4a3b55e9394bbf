package mountpoint

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// A thread that invalidates pages waits for their READ or WRITE, and ignores SIGKILL. Once the other threads have died,
// it would keep /dev/fuse open forever, so a child process aborts the connection when the mount's process ends.

// abortScript writes to stdout at SIGUSR1, and exits at the end of stdin. It ignores the signals that start a shutdown,
// which still needs the connection.
const abortScript = `trap 'echo 1; exit' USR1; trap '' HUP INT TERM; read -r line; exit 0`

// AbortConnectionAtExit runs that child for the mount with st_dev device, until unmounted is closed.
func AbortConnectionAtExit(device uint64, unmounted <-chan struct{}) error {
	abortFile, err := openAbortFile(device)
	if err != nil {
		return err
	}
	defer abortFile.Close()
	// Pdeathsig follows the thread that has started the child. The waiting thread would keep a pipe open.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	child := exec.Command("/bin/sh", "-c", abortScript)
	child.Stdout, child.SysProcAttr = abortFile, &syscall.SysProcAttr{Pdeathsig: unix.SIGUSR1, Setsid: true}
	stdin, err := child.StdinPipe()
	if err != nil {
		return err
	}
	go func() {
		<-unmounted
		stdin.Close()
	}()
	return child.Run()
}

// openAbortFile opens the connection's file in fusectl. Root does not need that to be mounted.
func openAbortFile(device uint64) (*os.File, error) {
	name := fmt.Sprint(unix.Minor(device), "/abort")
	file, openError := os.OpenFile("/sys/fs/fuse/connections/"+name, os.O_WRONLY, 0)
	if openError == nil {
		return file, nil
	}
	configuration, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, openError
	}
	defer unix.Close(configuration)
	if err := unix.FsconfigCreate(configuration); err != nil {
		return nil, os.NewSyscallError("fsconfig", err)
	}
	root, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	defer unix.Close(root)
	return os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%s", root, name), os.O_WRONLY, 0)
}
