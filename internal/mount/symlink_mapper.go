package mount

import (
	"path"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// symlinkMapper translates the absolute targets of symbolic links on a mount that is not at the studio's mount point.
// The store has the studio's form. The zero value translates nothing.
type symlinkMapper struct {
	// studioDirectory is the path of the mount's root on the studio's machines.
	studioDirectory, localDirectory string
}

func newSymlinkMapper(options Options, rootPath string) symlinkMapper {
	if options.StudioMountPoint == "" {
		return symlinkMapper{}
	}
	return symlinkMapper{path.Join(options.StudioMountPoint, rootPath), options.Directory}
}

func (m symlinkMapper) convertToLocal(target string) string {
	return limits.ReplacePathPrefix(target, m.studioDirectory, m.localDirectory)
}

func (m symlinkMapper) convertToStored(target string) string {
	return limits.ReplacePathPrefix(target, m.localDirectory, m.studioDirectory)
}
