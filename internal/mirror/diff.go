package mirror

import (
	"bytes"
	"cmp"
	"context"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// directoriesPerRound bounds the listings that a comparison holds at once.
	directoriesPerRound = readConcurrency * selectorsPerRequest
	// comparisonConcurrency bounds the files whose content is compared across the clusters at once.
	comparisonConcurrency = 256
)

// entryPair is one entry before and after a step. Either may be nil. The path of old is the one in the destination.
type entryPair struct {
	old, new *entry
	// hasSameContent is set for two files.
	hasSameContent bool
}

func (p entryPair) needsContent() bool { return isFile(p.new) && !p.hasSameContent }

func (p entryPair) isUnchanged() bool {
	return p.old != nil && p.new != nil && !p.needsContent() && hasSameAttributes(p.old, p.new) &&
		p.old.ModifiedTime == p.new.ModifiedTime
}

// isDifference is false for a pair that is listed only because its entries have changed, or were examined.
func (p entryPair) isDifference() bool { return !p.isUnchanged() || p.old.Path != p.new.Path }

// hasSameAttributes ignores the times.
func hasSameAttributes(first, second *entry) bool {
	return first.Mode == second.Mode &&
		proto.Equal(cmp.Or(first.Ownership, &protocol.Ownership{}), cmp.Or(second.Ownership, &protocol.Ownership{})) &&
		slices.EqualFunc(first.ExtendedAttributes, second.ExtendedAttributes, func(a, b *protocol.ExtendedAttribute) bool {
			return a.Name == b.Name && bytes.Equal(a.Value, b.Value)
		})
}

// treeDiff finds the entries in which two trees differ, and the directories whose entries come or go. An entry below a
// directory that is gone may be left out.
type treeDiff struct {
	old, new *treeReader
	pairs    []entryPair
	// unlisted has the directories whose entries are yet to be compared.
	unlisted []entryPair

	// matchesByPath means that old is the destination, so that inodes and roots tell nothing. equalFiles then gets the
	// files of new whose content old has at the same path.
	matchesByPath bool
	equalFiles    []*entry

	// unlocated has the inodes that are yet to be looked up, and oldEntries and newEntries those that have been found.
	unlocated              []uint64
	oldEntries, newEntries map[uint64]*entry
	isRecorded, isListed   map[uint64]bool
	// isSuspect has the directories below which anything may differ, whatever the log has.
	isSuspect map[uint64]bool
	// hasArrivals means that a directory has come from outside, where its changes were not logged.
	hasArrivals bool
}

func newTreeDiff(old, new *treeReader) *treeDiff {
	return &treeDiff{
		old: old, new: new, oldEntries: map[uint64]*entry{}, newEntries: map[uint64]*entry{},
		isRecorded: map[uint64]bool{}, isListed: map[uint64]bool{}, isSuspect: map[uint64]bool{},
	}
}

// diffViews compares two views of the source. It reads only what changes names if isLogComplete, and otherwise all.
func diffViews(
	ctx context.Context, old, new *treeReader, changes []*protocol.MirrorChange, isLogComplete bool,
) (*treeDiff, error) {
	d := newTreeDiff(old, new)
	newRoot, oldRoot, err := d.findTops(ctx, new.root)
	if err != nil {
		return nil, err
	}
	d.hasArrivals = !isLogComplete || slices.ContainsFunc(changes, (*protocol.MirrorChange).GetIsArrival)
	if !isLogComplete || oldRoot.GetInode() != newRoot.GetInode() {
		d.unlocated = []uint64{oldRoot.GetInode(), newRoot.GetInode()}
		d.isSuspect[newRoot.GetInode()] = true
	}
	for _, change := range changes {
		d.unlocated = append(d.unlocated, change.Inodes...)
		if change.IsArrival || change.IsDirectoryRename && d.hasArrivals {
			d.isSuspect[change.Inodes[0]] = true
		}
	}
	return d, d.run(ctx)
}

// diffClusters compares the destination with a view of the source, at and below top.
func diffClusters(ctx context.Context, destination, source *treeReader, top string) (*treeDiff, error) {
	d := newTreeDiff(destination, source)
	d.matchesByPath = true
	newTop, oldTop, err := d.findTops(ctx, top)
	if err != nil {
		return nil, err
	}
	var matches []entryPair
	if d.isMatch(oldTop, newTop) {
		matches = []entryPair{{old: oldTop, new: newTop}}
	} else {
		d.addMismatch(oldTop, newTop)
	}
	if err := d.addMatches(ctx, matches); err != nil {
		return nil, err
	}
	return d, d.run(ctx)
}

func (d *treeDiff) findTops(ctx context.Context, top string) (newTop, oldTop *entry, err error) {
	if newTop, err = d.new.findPath(ctx, top); err == nil {
		oldTop, err = d.old.findPath(ctx, top)
	}
	return newTop, oldTop, err
}

func (d *treeDiff) run(ctx context.Context) error {
	for len(d.unlocated)+len(d.unlisted) > 0 {
		if err := d.locateInodes(ctx); err != nil {
			return err
		}
		if err := d.compareDirectories(ctx); err != nil {
			return err
		}
	}
	return nil
}

// recordPair keeps one pair for each inode of the source.
func (d *treeDiff) recordPair(pair entryPair) {
	if pair.new != nil || !d.matchesByPath {
		inode := cmp.Or(pair.new, pair.old).Inode
		if d.isRecorded[inode] {
			return
		}
		d.isRecorded[inode] = true
	}
	d.pairs = append(d.pairs, pair)
}

func (d *treeDiff) queueListing(pair entryPair) {
	if isDirectory(pair.new) && !d.isListed[pair.new.Inode] {
		d.isListed[pair.new.Inode], d.unlisted = true, append(d.unlisted, pair)
	}
}

// readBoth runs read on the two trees concurrently.
func (d *treeDiff) readBoth(read func(reader *treeReader, isNew bool) error) error {
	group := sched.NewGroup(d.new.cluster.scheduler, 0)
	group.Go(func() error { return read(d.old, false) })
	return cmp.Or(read(d.new, true), group.Wait())
}

func (d *treeDiff) locateInodes(ctx context.Context) error {
	inodes := d.unlocated
	d.unlocated = nil
	err := d.readBoth(func(reader *treeReader, isNew bool) error {
		known := d.oldEntries
		if isNew {
			known = d.newEntries
		}
		found, err := reader.findInodes(ctx, slices.DeleteFunc(slices.Clone(inodes), func(inode uint64) bool {
			return known[inode] != nil || d.isRecorded[inode]
		}))
		for inode, e := range found {
			known[inode] = e
		}
		return err
	})
	for _, inode := range inodes {
		pair := entryPair{old: d.oldEntries[inode], new: d.newEntries[inode]}
		if pair.old == nil && pair.new == nil {
			continue
		}
		pair.hasSameContent = isFile(pair.old) && isFile(pair.new) && proto.Equal(pair.old.Root, pair.new.Root)
		if d.recordPair(pair); pair.old == nil || d.isSuspect[inode] {
			d.queueListing(pair)
		}
	}
	return err
}

func (d *treeDiff) compareDirectories(ctx context.Context) error {
	start := max(len(d.unlisted)-directoriesPerRound, 0)
	directories := slices.Clone(d.unlisted[start:])
	d.unlisted = d.unlisted[:start]
	var oldChildren, newChildren map[string][]*entry
	err := d.readBoth(func(reader *treeReader, isNew bool) (err error) {
		var paths []string
		for _, pair := range directories {
			if isNew {
				paths = append(paths, pair.new.Path)
			} else if pair.old != nil {
				paths = append(paths, pair.old.Path)
			}
		}
		if isNew {
			newChildren, err = reader.listDirectories(ctx, paths)
		} else {
			oldChildren, err = reader.listDirectories(ctx, paths)
		}
		return err
	})
	if err != nil {
		return err
	}
	var matches []entryPair
	for _, directory := range directories {
		getName := func(e *entry) string { return path.Base(e.Path) }
		olds := oldChildren[directory.old.GetPath()]
		unmatched := indexEntries(olds, getName)
		for _, child := range newChildren[directory.new.Path] {
			if old := unmatched[getName(child)]; d.isMatch(old, child) {
				delete(unmatched, getName(child))
				matches = append(matches, entryPair{old: old, new: child})
			} else {
				d.recordPair(directory)
				d.addMismatch(nil, child)
			}
		}
		for _, old := range olds {
			if unmatched[getName(old)] != nil {
				d.recordPair(directory)
				d.addMismatch(old, nil)
			}
		}
	}
	return d.addMatches(ctx, matches)
}

// isMatch reports whether two entries of one name, which may be nil, are one entry.
func (d *treeDiff) isMatch(old, new *entry) bool {
	if old == nil || new == nil {
		return false
	}
	if d.matchesByPath {
		return old.Type == new.Type && old.SymlinkTarget == new.SymlinkTarget
	}
	return old.Inode == new.Inode
}

// addMismatch takes entries that the other tree does not have at their name. Either may be nil.
func (d *treeDiff) addMismatch(old, new *entry) {
	switch {
	case old == nil:
	case d.matchesByPath:
		d.recordPair(entryPair{old: old})
	default:
		d.oldEntries[old.Inode], d.unlocated = old, append(d.unlocated, old.Inode)
	}
	switch {
	case new == nil:
	case d.matchesByPath:
		d.recordPair(entryPair{new: new})
		d.queueListing(entryPair{new: new})
	default:
		d.newEntries[new.Inode], d.unlocated = new, append(d.unlocated, new.Inode)
		if d.hasArrivals && isDirectory(new) {
			d.isSuspect[new.Inode] = true
		}
	}
}

func (d *treeDiff) addMatches(ctx context.Context, matches []entryPair) error {
	group := sched.NewGroup(d.new.cluster.scheduler, comparisonConcurrency)
	for index := 0; index < len(matches) && group.Err() == nil; index++ {
		switch pair := &matches[index]; {
		case !isFile(pair.new) || pair.old.Root.Size != pair.new.Root.Size:
		case d.matchesByPath:
			group.Go(func() (err error) {
				pair.hasSameContent, err = d.hasEqualContent(ctx, *pair)
				return err
			})
		default:
			pair.hasSameContent = proto.Equal(pair.old.Root, pair.new.Root)
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, pair := range matches {
		if d.queueListing(pair); !pair.isUnchanged() {
			d.recordPair(pair)
		}
		if d.matchesByPath && pair.hasSameContent {
			d.equalFiles = append(d.equalFiles, pair.new)
		}
	}
	return nil
}

// hasEqualContent compares digests, and reads only the blocks that have none.
func (d *treeDiff) hasEqualContent(ctx context.Context, pair entryPair) (bool, error) {
	old, err := d.old.cluster.content.NewReader(pair.old.Root)
	if err != nil {
		return false, err
	}
	defer old.Close()
	current, err := d.new.cluster.content.NewReader(pair.new.Root)
	if err != nil {
		return false, err
	}
	defer current.Close()
	for _, err := range old.Diff(ctx, current) {
		return false, err
	}
	return true, nil
}
