package access

import (
	"strings"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// WithStaging returns p with a write grant for the staging directory of a mirror.
func (p Permissions) WithStaging(stagingPath string) Permissions {
	p.stagingPath = stagingPath
	return p
}

// findPathLevel ignores the grants in a staging directory, which may have copies of files that they exclude.
func (p Permissions) findPathLevel(path string) protocol.Grant_Level {
	switch {
	case !strings.HasPrefix(path, protocol.MirrorStagingPrefix) || !p.reservesStaging:
		return findLevel(p.grants, path)
	case p.stagingPath != "" && limits.ContainsPath(p.stagingPath, path):
		return protocol.Grant_WRITE
	}
	return protocol.Grant_NONE
}
