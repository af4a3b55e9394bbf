//go:build !linux

package segment

import "errors"

func setDirectIO(uintptr, bool) {}

func punchHole(uintptr, Extent) error { return errors.ErrUnsupported }

func readPageCache(uintptr, []byte, int64) bool { return false }

func isInPageCache(uintptr, int64, int) bool { return false }

func evictPageCache(uintptr, Extent) {}

func isAllocated(uintptr, Extent) bool { return false }
