//go:build !linux

package segment

import "io/fs"

func areDifferentInodes(_, _ fs.FileInfo) bool { return false }
