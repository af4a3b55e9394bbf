package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// For an fstab line of type fuse.cowstore, mount(8) runs `cowstore CONFIG DIRECTORY -o OPTIONS`, and expects it to
// return once the file system is mounted.

const (
	defaultMountLogPath = "/var/log/cowstore-mount.log"
	// helperFlag tells `cowstore mount` to write one byte to readyDescriptor once it serves requests.
	helperFlag      = "started-by-helper"
	readyDescriptor = 3
)

// ignoredMountOptions are defaults, or concern only mount(8). A mount is always nosuid, nodev and noatime.
var ignoredMountOptions = strings.Fields(
	"rw defaults auto noauto nofail _netdev nouser exec async dev nodev suid nosuid atime noatime relatime nodiratime")

// isMountHelperCall relies on no command's name being an absolute path.
func isMountHelperCall(arguments []string) bool {
	return len(arguments) >= 2 && filepath.IsAbs(arguments[0]) && slices.Contains(arguments, "-o")
}

func newMountHelperCommand(app *application) *cobra.Command {
	var options []string
	command := &cobra.Command{
		Use: "cowstore CONFIG DIRECTORY -o OPTIONS", Args: cobra.ExactArgs(2), SilenceErrors: true, SilenceUsage: true,
		RunE: func(_ *cobra.Command, arguments []string) error {
			flags, logPath, err := convertMountOptions(options, newMountCommand(app))
			if err != nil {
				return err
			}
			return startMountDaemon(append(flags, "--config", arguments[0], "--", arguments[1]), logPath)
		},
	}
	command.Flags().StringSliceVarP(&options, "options", "o", nil, "the `OPTIONS` of the fstab line")
	return command
}

// convertMountOptions returns the flags of mountCommand for options, which spell them with underscores.
func convertMountOptions(options []string, mountCommand *cobra.Command) (flags []string, logPath string, _ error) {
	for _, option := range options {
		name, value, hasValue := strings.Cut(option, "=")
		flagName := strings.ReplaceAll(name, "_", "-")
		switch flag := mountCommand.Flags().Lookup(flagName); {
		case slices.Contains(ignoredMountOptions, option) || strings.HasPrefix(name, "x-") || name == "comment":
		case option == "ro":
			flags = append(flags, "--read-only")
		case name == "log_file":
			logPath = value
		case flag == nil && name != "timeout" || flag != nil && flag.Hidden:
			return nil, "", newUsageError("unknown mount option %q: use ro, log_file=FILE, or a flag of `cowstore mount` "+
				"as in allow_other,root=PATH", option)
		case hasValue:
			flags = append(flags, "--"+flagName+"="+value)
		case flag == nil || flag.NoOptDefVal == "":
			return nil, "", newUsageError("mount option %q requires a value", option)
		default:
			flags = append(flags, "--"+flagName)
		}
	}
	return flags, cmp.Or(logPath, defaultMountLogPath), nil
}

// startMountDaemon runs `cowstore mount` in a session of its own, and returns once that has mounted or has failed.
func startMountDaemon(arguments []string, logPath string) error {
	log, err := os.OpenFile(logPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("open the mount's log_file: %s", err.Error())
	}
	defer log.Close()
	logStart, seekError := log.Seek(0, io.SeekEnd)
	executable, executableError := os.Executable()
	ready, readyWriter, err := os.Pipe()
	if err := cmp.Or(err, seekError, executableError); err != nil {
		return err
	}
	defer ready.Close()
	daemon := exec.Command(executable, append([]string{"mount", "--" + helperFlag}, arguments...)...)
	daemon.Dir, daemon.Stdout, daemon.Stderr, daemon.ExtraFiles = "/", log, log, []*os.File{readyWriter}
	daemon.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := errors.Join(daemon.Start(), readyWriter.Close()); err != nil {
		return err
	}
	if _, err := ready.Read(make([]byte, 1)); err == nil {
		return daemon.Process.Release()
	}
	exitError := daemon.Wait()
	const maxReportSize = 64 << 10
	report, _ := io.ReadAll(io.NewSectionReader(log, logStart, maxReportSize))
	return fmt.Errorf("the mount has failed (%w): %s", exitError, strings.TrimSpace(string(report)))
}

// newReadyNotifier returns the function by which a mount ends the wait of startMountDaemon.
func newReadyNotifier() func() {
	// fusermount3 must not inherit it.
	syscall.CloseOnExec(readyDescriptor)
	pipe := os.NewFile(readyDescriptor, "ready")
	return func() {
		// An error means that the helper was interrupted.
		_, _ = pipe.Write([]byte{0})
		pipe.Close()
	}
}
