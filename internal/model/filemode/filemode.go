// Package filemode converts between fs.FileMode and POSIX mode bits.
package filemode

import "io/fs"

// specialModeBits pairs the bits that io/fs and the stored POSIX mode encode differently.
var specialModeBits = [...]struct {
	mode  fs.FileMode
	posix uint32
}{{fs.ModeSetuid, 0o4000}, {fs.ModeSetgid, 0o2000}, {fs.ModeSticky, 0o1000}}

// Encode returns the permission, setuid, setgid and sticky bits of mode.
func Encode(mode fs.FileMode) uint32 {
	posix := uint32(mode.Perm())
	for _, bit := range specialModeBits {
		if mode&bit.mode != 0 {
			posix |= bit.posix
		}
	}
	return posix
}

// Decode is the inverse of Encode. It ignores the file type.
func Decode(posix uint32) fs.FileMode {
	mode := fs.FileMode(posix).Perm()
	for _, bit := range specialModeBits {
		if posix&bit.posix != 0 {
			mode |= bit.mode
		}
	}
	return mode
}
