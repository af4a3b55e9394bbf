package namespace

import (
	"cmp"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// usageChange is a change of the entries below one directory, one of which has a path of the given extent.
type usageChange struct {
	removed, added usage
	extent         pathExtent
}

// appendChange makes c the effect of c and then next.
func (c *usageChange) appendChange(next usageChange) {
	// Subtracting metadata saturates, so what c has added is not subtracted from the row.
	canceled := min(c.added.metadataBytes, next.removed.metadataBytes)
	c.added.metadataBytes, next.removed.metadataBytes = c.added.metadataBytes-canceled, next.removed.metadataBytes-canceled
	c.removed, c.added = c.removed.replacePart(usage{}, next.removed), c.added.replacePart(usage{}, next.added)
	c.extent = c.extent.union(next.extent)
}

type bufferedUsage struct {
	usageChange
	inode uint64
	depth int
}

func (b *bufferedUsage) store(tx *state.Tx) {
	if b.usageChange != (usageChange{}) {
		updateDirectory(tx, b.inode, b.removed, b.added, b.extent)
		b.usageChange = usageChange{}
	}
}

// usageBuffer sums a command's changes of directoryUsage without reading it, so that consecutive operations in one
// directory write each row once. Its user flushes a row before it reads that.
type usageBuffer struct {
	// ancestors are those of the last operation, from the root down.
	ancestors []bufferedUsage
	// deferred has the earlier ones by inode. It is nil if they are stored at once.
	deferred map[uint64]*bufferedUsage
}

// changeUsage applies getChange(index) to each of ancestors, which begin at the root, from the last one up.
func (e *editor) changeUsage(ancestors []uint64, getChange func(index int) usageChange) {
	b, sharedCount := &e.usage, 0
	for sharedCount < min(len(ancestors), len(b.ancestors)) && b.ancestors[sharedCount].inode == ancestors[sharedCount] {
		sharedCount++
	}
	b.dropAncestors(e.tx, sharedCount)
	b.ancestors = slices.Grow(b.ancestors, len(ancestors)-sharedCount)
	for _, inode := range ancestors[sharedCount:] {
		b.ancestors = append(b.ancestors, bufferedUsage{inode: inode, depth: len(b.ancestors)})
	}
	for index := range slices.Backward(ancestors) {
		b.ancestors[index].appendChange(getChange(index))
	}
	if e.level < feature.Level3 {
		// The sum of two changes may not saturate an overflowed row of v0.1.0 as they would.
		b.flushRows(e.tx)
	}
}

// dropAncestors stores or defers the changes after the first keptCount.
func (b *usageBuffer) dropAncestors(tx *state.Tx, keptCount int) {
	for _, dropped := range b.ancestors[keptCount:] {
		if earlier := b.deferred[dropped.inode]; earlier != nil {
			earlier.appendChange(dropped.usageChange)
		} else if b.deferred != nil {
			b.deferred[dropped.inode] = new(dropped)
		} else {
			dropped.store(tx)
		}
	}
	b.ancestors = b.ancestors[:keptCount]
}

// flushRow stores the changes of one directory.
func (b *usageBuffer) flushRow(tx *state.Tx, inode uint64) {
	if earlier := b.deferred[inode]; earlier != nil {
		earlier.store(tx)
	}
	for index := range b.ancestors {
		if b.ancestors[index].inode == inode {
			b.ancestors[index].store(tx)
		}
	}
}

// flushRows stores all changes.
func (b *usageBuffer) flushRows(tx *state.Tx) { b.flushDeepRows(tx, 0, 0) }

// flushDeepRows stores all changes but those of the keptCount deferred directories below firstNewID that are nearest to
// the root.
func (b *usageBuffer) flushDeepRows(tx *state.Tx, keptCount int, firstNewID uint64) {
	if b.dropAncestors(tx, 0); len(b.deferred) == 0 {
		return
	}
	for _, row := range slices.SortedFunc(maps.Values(b.deferred), func(left, right *bufferedUsage) int {
		return cmp.Or(cmp.Compare(left.depth, right.depth), cmp.Compare(left.inode, right.inode))
	}) {
		if keptCount > 0 && row.inode < firstNewID {
			keptCount--
			continue
		}
		row.store(tx)
		delete(b.deferred, row.inode)
	}
}
