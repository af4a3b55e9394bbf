//go:build !linux

package segment

import "errors"

func requestDirectIO(uintptr) {}

func punchHole(uintptr, Extent) error { return errors.ErrUnsupported }

func readPageCache(uintptr, []byte, int64) bool { return false }
