package namespace

import (
	"maps"
	"path"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// changedNames tells which parts of one tree may have changed since a revision. The change log has the recent names. A
// snapshot can be older than the log, and markChangedDirectories has marked the directories of the remainder.
type changedNames struct {
	reader   state.Reader
	revision uint64
	// byDirectory has each logged name, and the current names of the directories above it.
	byDirectory map[uint64]map[string]bool
	// precedesLog means that changes after revision have left the log.
	precedesLog bool
	// hasArrivals means that a directory has come from outside, where its changes are not in the log of this tree.
	hasArrivals bool
}

// readChangedNames returns nil if anything below root may have changed, or if there are over maxChangeCount changes.
func readChangedNames(reader state.Reader, root string, revision uint64, maxChangeCount int) *changedNames {
	after, end := protocol.GetRevisionEnd(revision), protocol.GetRevisionEnd(reader.Revision())
	logStart := changeLogStart.Get(reader, nil).GetPosition()
	c := &changedNames{
		reader: reader, revision: revision, byDirectory: map[uint64]map[string]bool{}, precedesLog: after < logStart,
	}
	filter, _ := newChangeFilter(newInodePaths(reader), loadAdminPermissions(reader), root)
	for position, changeCount := max(after, logStart), 0; position < end; {
		page := readChangePage(reader, filter, position, end)
		if position, changeCount = page.Position, changeCount+len(page.Changes); changeCount > maxChangeCount {
			return nil
		}
		for _, change := range page.Changes {
			if change.Kind == protocol.Change_ADDED && change.IsRecursive {
				if c.hasArrivals = true; change.Path == root {
					return nil
				}
			}
			c.addName(change.Parent, path.Base(change.Path))
			c.addName(change.OldParent, path.Base(change.OldPath))
		}
	}
	return c
}

func (c *changedNames) addName(directory uint64, name string) {
	for directory != 0 {
		if names := c.byDirectory[directory]; names != nil {
			names[name] = true
			return
		}
		c.byDirectory[directory] = map[string]bool{name: true}
		location := locations.Get(c.reader, state.NewKey(directory))
		directory, name = location.GetParent(), location.GetName()
	}
}

// directoryScope is what a comparison must read of a directory that is in both trees.
type directoryScope int

const (
	// scopeLoggedNames is only the result of listNames.
	scopeLoggedNames directoryScope = iota
	// scopeEntries is each entry, and scopeSubtree also everything below them.
	scopeEntries
	scopeSubtree
)

// findScope takes a directory's entry then and now.
func (c *changedNames) findScope(old, current *protocol.FileInfo) directoryScope {
	if !c.precedesLog && !c.hasArrivals {
		return scopeLoggedNames
	}
	location := locations.Get(c.reader, state.NewKey(current.Inode))
	hasMoved := location.GetStartRevision() > c.revision
	// A move drops the mark, and "/" has no row for one.
	isMarked := hasMoved || location == nil || location.SubtreeChangedRevision > c.revision
	switch {
	case c.hasArrivals && hasMoved:
		return scopeSubtree
	case c.precedesLog && (isMarked || old.ChangedTime != current.ChangedTime):
		return scopeEntries
	}
	return scopeLoggedNames
}

// listNames returns the sorted names of directory that the log has.
func (c *changedNames) listNames(directory uint64) []string {
	return slices.Sorted(maps.Keys(c.byDirectory[directory]))
}
