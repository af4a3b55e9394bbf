package namespace

import (
	"cmp"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// pathExtent is the size of a path.
type pathExtent struct{ depth, length uint64 }

func measurePath(names []string) pathExtent {
	extent := pathExtent{depth: uint64(len(names))}
	for _, name := range names {
		extent.length += uint64(len("/") + len(name))
	}
	return extent
}

func (p pathExtent) checkLimits() error {
	return cmp.Or(limits.Check("resulting path depth", p.depth, limits.MaxPathDepth),
		limits.Check("resulting path length in bytes", p.length, limits.MaxPathLength))
}
