package mount

import (
	"path"
	"slices"

	"github.com/timbrel-animation/cowstore"
)

// A killed holder's draft is diverted whole. The writes that are provably another holder's, within its exclusive
// ranges, are then repeated on the committed version. The functions of this file require the inode's mutex.

const (
	// maxAttributedRangeCount bounds the ranges of one contribution.
	maxAttributedRangeCount = 4096
	// maxSurvivingSize bounds the memory of one draft's survivors.
	maxSurvivingSize = 64 << 20
)

// attribution records which bytes of the draft a handle has written.
type attribution struct {
	writtenRanges []cowstore.Range
	// unattributedCount counts the edits that writtenRanges lacks.
	unattributedCount int
}

// attributeWrite is called during an edit that is a plain write.
func (a *attribution) attributeWrite(written cowstore.Range) {
	if len(a.writtenRanges) < maxAttributedRangeCount {
		a.writtenRanges = appendRange(a.writtenRanges, written)
		a.unattributedCount--
	}
}

func (a *attribution) overlapsWrites(other *attribution) bool {
	return slices.ContainsFunc(a.writtenRanges, func(r cowstore.Range) bool {
		return len(clipRanges(other.writtenRanges, r.Offset, r.Offset+r.Length)) > 0
	})
}

// survivor is a handle's part in an interrupted draft.
type survivor struct {
	handle       *fileHandle
	contribution contribution
	// contents has the bytes of each of the contribution's writtenRanges.
	contents [][]byte
}

// isSeparable reports whether n's draft consists only of attributed writes, and has no fault but its interruption.
func (n *kernelInode) isSeparable() bool {
	d, changes := n.draft, &n.draft.changes
	return n.diversion == nil && !n.isUnlinked && !n.hasAbandonedRequest.Load() && !d.isUnresolved &&
		len(d.attributeChanges) == 0 && len(changes.appends) == 0 && !changes.hasWriteback && !changes.isTruncated() &&
		!changes.followsResolvedCommit &&
		!slices.ContainsFunc(changes.editors, func(h *fileHandle) bool { return h.unattributedCount > 0 })
}

// listIndependentEditors returns the editors of n's draft that the holder owns, if it lives, and all of their writes
// are its own, within its exclusive ranges and disjoint from the other editors'.
func (h *lockHolder) listIndependentEditors(n *kernelInode) []*fileHandle {
	if !h.hasPartialLock() || h.mayBeKilled() {
		return nil
	}
	var exclusive [][2]int64
	for _, locked := range h.listExclusiveRanges() {
		exclusive = append(exclusive, [2]int64{locked.Offset, getLockEnd(locked.Range)})
	}
	exclusive = mergeIntervals(exclusive)
	isUnlocked := func(r cowstore.Range) bool {
		return !coversInterval(exclusive, [2]int64{r.Offset, r.Offset + r.Length})
	}
	others := slices.DeleteFunc(slices.Clone(n.draft.changes.editors), h.ownsHandle)
	owned := slices.DeleteFunc(slices.Clone(n.draft.changes.editors), func(e *fileHandle) bool { return !h.ownsHandle(e) })
	for _, handle := range owned {
		if handle.isClosed || len(handle.kills) > 0 || !slices.Equal(handle.listWriters(), []int{int(h.processID)}) ||
			slices.ContainsFunc(handle.writtenRanges, isUnlocked) ||
			slices.ContainsFunc(others, func(other *fileHandle) bool { return handle.overlapsWrites(&other.attribution) }) {
			return nil
		}
	}
	return owned
}

// readSurvivors precedes the diversion of n's interrupted draft. It returns nil unless it can read them all.
func (p *publisher) readSurvivors(n *kernelInode) (survivors []survivor) {
	if !n.isSeparable() {
		return nil
	}
	var totalSize int64
	for _, holder := range p.locks.listHolders(n) {
		for _, handle := range holder.listIndependentEditors(n) {
			s := survivor{handle: handle, contribution: handle.contribution}
			for _, written := range handle.writtenRanges {
				if totalSize += written.Length; totalSize > maxSurvivingSize {
					return nil
				}
				content, err := readPadded(n.draft, written.Offset, int(written.Length))
				if err != nil {
					return nil
				}
				s.contents = append(s.contents, content)
			}
			survivors = append(survivors, s)
		}
	}
	return survivors
}

// restoreSurvivors repeats their writes on the resumed n. After a failure, their handles keep the diversion's error.
func (p *publisher) restoreSurvivors(n *kernelInode, survivors []survivor) {
	err := p.changeDraft(n, func(d *draft) error {
		d.changes.hasEdits = true
		for _, s := range survivors {
			s.handle.contribution, d.changes.editors = s.contribution, append(d.changes.editors, s.handle)
			for index, written := range s.contribution.writtenRanges {
				if err := d.writeAt(s.contents[index], written.Offset); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return
	}
	for _, s := range survivors {
		s.handle.diversion = nil
	}
	p.inodes.reattachInode(n, path.Base(n.reader.Info().Path))
}

// hasRestoredWrites reports whether the holder has writes in the draft that the reverted n has got from its survivors.
func (h *lockHolder) hasRestoredWrites(n *kernelInode) bool {
	return n.diversion == nil && n.draft != nil && !n.isInterrupted() && len(h.listIndependentEditors(n)) > 0
}
