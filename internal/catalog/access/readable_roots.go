package access

import (
	"path"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// ListReadableRoots returns directory if it is readable, and otherwise the highest readable paths below it.
func (p Permissions) ListReadableRoots(directory string) (roots []string) {
	if p.Allows(protocol.Grant_READ, directory) {
		return []string{directory}
	}
	for _, grant := range p.grants {
		isHighest := grant.Level >= protocol.Grant_READ && limits.ContainsPath(directory, grant.Path)
		for ancestor := grant.Path; isHighest && ancestor != directory; {
			ancestor = path.Dir(ancestor)
			isHighest = !p.Allows(protocol.Grant_READ, ancestor)
		}
		if isHighest {
			roots = append(roots, grant.Path)
		}
	}
	return roots
}
