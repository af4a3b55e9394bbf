// Package cputime reads the CPU clock of the process.
package cputime

import (
	"syscall"
	"time"
)

// Read returns the user and system CPU time that the process has used since it started.
func Read() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
