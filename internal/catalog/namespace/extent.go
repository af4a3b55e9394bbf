package namespace

import (
	"cmp"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxMeasuredEntries bounds the entries that one commit reads to measure the trees that it links.
const maxMeasuredEntries = 32_768

// pathExtent is the depth and the length of a path, or the maxima of several paths. Each directory records the extent
// of the paths below it, so that moving a tree of any size is checked against the limits with one row. Deletions do not
// reduce the record.
type pathExtent struct{ depth, length uint64 }

func decodeExtent(row *catalogpb.Usage) pathExtent {
	return pathExtent{depth: row.GetMaximumDepth(), length: row.GetMaximumLength()}
}

func getRecordedExtent(reader state.Reader, directory uint64) pathExtent {
	return decodeExtent(directoryUsage.Get(reader, state.NewKey(directory)))
}

func measurePath(names []string) pathExtent { return pathExtent{}.addNames(names...) }

func (p pathExtent) addNames(names ...string) pathExtent {
	for _, name := range names {
		p = pathExtent{depth: p.depth + 1, length: p.length + uint64(len("/")+len(name))}
	}
	return p
}

func (p pathExtent) union(other pathExtent) pathExtent {
	return pathExtent{depth: max(p.depth, other.depth), length: max(p.length, other.length)}
}

func (p pathExtent) checkLimits() error {
	return cmp.Or(limits.Check("resulting path depth", p.depth, limits.MaxPathDepth),
		limits.Check("resulting path length in bytes", p.length, limits.MaxPathLength))
}

// recordLink updates the ancestors of an entry that has been linked at target. It refuses a tree that exceeds the
// limits there, unless the tree comes from an origin that is no shorter: v0.1.0 admitted such trees.
func (e *editor) recordLink(target *resolvedPath, origin pathExtent, removed, added usage) error {
	extent := e.findSubtreeExtent(target.file, target.names)
	isLengthened := origin.union(measurePath(target.names)) != origin
	if err := extent.addNames(target.names...).checkLimits(); err != nil && isLengthened {
		return fmt.Errorf("cannot link the directory at %q: %w", target, err)
	}
	e.changeUsage(target.ancestors, func(index int) usageChange {
		extent = extent.addNames(target.names[index])
		return usageChange{removed, added, extent}
	})
	return nil
}

// findSubtreeExtent returns the extent of the paths below directory. It reads the tree only if the record may be too
// high for the limits at the path names, or too low because v0.1.0 created the directory.
func (e *editor) findSubtreeExtent(directory *protocol.FileInfo, names []string) pathExtent {
	if directory.Type != directoryType || e.level < feature.Level2 {
		return pathExtent{}
	}
	recorded := getRecordedExtent(e.tx, directory.Inode)
	if directory.CommitTime != 0 && recorded.addNames(names...).checkLimits() == nil {
		return recorded
	}
	measured := e.measureSubtree(directory.Inode, pathExtent{})
	if e.measuredEntryCount > maxMeasuredEntries {
		return measured.union(recorded)
	}
	return measured
}

// measureSubtree returns the extent of the paths at and below a directory whose own path has the extent position.
func (e *editor) measureSubtree(directory uint64, position pathExtent) pathExtent {
	extent := position
	for key, header := range entryHeaders.ScanPrefix(e.tx, state.NewKey(directory)) {
		e.measuredEntryCount++
		if e.measuredEntryCount > maxMeasuredEntries || position.depth > limits.MaxPathDepth {
			break
		}
		child := position.addNames(key.Text(1))
		if header.Type == directoryType {
			child = e.measureSubtree(header.Inode, child)
		}
		extent = extent.union(child)
	}
	return extent
}
