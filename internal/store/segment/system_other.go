//go:build !linux

package segment

import "errors"

func requestDirectIO(uintptr) {}

func punchHole(uintptr, Extent) error { return errors.ErrUnsupported }
