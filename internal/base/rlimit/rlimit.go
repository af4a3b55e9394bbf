// Package rlimit reads the resource limits of the process.
package rlimit

import (
	"math"
	"syscall"
)

// GetDescriptorLimit returns the number of file descriptors that the process may have open.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, math.MaxInt32))
}
