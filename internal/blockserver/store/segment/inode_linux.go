package segment

import (
	"io/fs"
	"syscall"
)

// areDifferentInodes returns false for files in memory. os.SameFile does not accept the wrapped results of a vfs.FS.
func areDifferentInodes(first, second fs.FileInfo) bool {
	firstStat, _ := first.Sys().(*syscall.Stat_t)
	secondStat, _ := second.Sys().(*syscall.Stat_t)
	return firstStat != nil && secondStat != nil && (firstStat.Dev != secondStat.Dev || firstStat.Ino != secondStat.Ino)
}
