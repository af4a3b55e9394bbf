package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// version is what the successful commits say about one version ID.
type version struct {
	id   history.Version
	file history.File
	// changes has several elements if the catalog combined several merges.
	changes []*history.Change
	// previous is the file's next lower version, or 0.
	previous history.Version
	content  *content
	// creator wrote the version. successor replaced or removed it, and is nil if nothing did.
	creator, successor *transition
}

// transition is one atomic change of the catalog: a successful commit, or all the merges that share a version.
type transition struct {
	// start and end bound the time at which it took effect.
	start, end time.Duration
	changes    []history.Change
}

// buildVersions derives the content of each version. IDs grow with each commit,
// so a base precedes what derives from it.
func (c *checker) buildVersions() {
	c.versions = map[history.Version]*version{}
	for index := range c.Events {
		if event := &c.Events[index]; event.Kind == history.KindCommit && event.Outcome == history.OK {
			c.addCommit(event)
		}
	}
	latest := map[history.File]*version{}
	for _, id := range slices.Sorted(maps.Keys(c.versions)) {
		next := c.versions[id]
		if previous := latest[next.file]; previous != nil {
			next.previous, previous.successor = previous.id, next.creator
		}
		c.buildContent(next)
		latest[next.file] = next
	}
	c.linkRemovals()
	for _, file := range slices.Sorted(maps.Keys(latest)) {
		if latest[file].successor == nil {
			c.addViolation(RecordComplete, "file=%d was not audited and removed at its last version=%d", file, latest[file].id)
		}
	}
}

func (c *checker) addCommit(event *history.Event) {
	if first := &event.Changes[0]; len(event.Changes) == 1 && first.Mode == history.ModeMerge {
		shared := c.versions[first.Version]
		if shared != nil && shared.file == first.File && shared.changes[0].Mode == history.ModeMerge {
			shared.changes = append(shared.changes, first)
			shared.creator.start, shared.creator.end = max(shared.creator.start, event.Start), min(shared.creator.end, event.End)
			return
		}
	}
	creator := &transition{start: event.Start, end: event.End, changes: event.Changes}
	c.transitions = append(c.transitions, creator)
	for index := range event.Changes {
		switch change := &event.Changes[index]; {
		case change.Mode == history.ModeRemove:
		case c.versions[change.Version] != nil:
			c.rejectEvent(Linearizable, event, "version=%d was acknowledged to two commits", change.Version)
		default:
			c.versions[change.Version] = &version{
				id: change.Version, file: change.File, changes: []*history.Change{change}, creator: creator,
			}
		}
	}
}

func (c *checker) linkRemovals() {
	for _, remover := range c.transitions {
		for _, change := range remover.changes {
			switch removed := c.versions[change.Version]; {
			case change.Mode != history.ModeRemove:
			case removed == nil:
				c.addViolation(RefusalInvisible, "file=%d was removed at version=%d, which no successful commit wrote",
					change.File, change.Version)
			default:
				removed.successor = remover
			}
		}
	}
}

// getContent returns an empty file for version 0, and also for an unknown version, whose lookup checkEvent rejects.
func (c *checker) getContent(id history.Version) *content {
	if found := c.versions[id]; found != nil && found.content != nil {
		return found.content
	}
	return &content{blockSize: c.BlockSize}
}

func (c *checker) buildContent(built *version) {
	change := built.changes[0]
	if change.Mode == history.ModeMerge {
		c.foldMerges(built)
		return
	}
	built.content, _ = c.getContent(change.Base).applyChange(change)
	expected := change.Base
	if change.Mode == history.ModeCreate {
		expected = 0
	}
	if built.previous != expected {
		c.addViolation(NoLostUpdate, "file=%d version=%d required version=%d and replaced version=%d",
			built.file, built.id, expected, built.previous)
	}
}

// foldMerges applies the merges of one version to its predecessor. The record does not have their order, but it can be
// derived: patches commute, a truncation cannot follow another change of size, and appends have their offsets.
func (c *checker) foldMerges(built *version) {
	built.content = c.getContent(built.previous)
	var patches, resizes []*history.Change
	peakSize := built.content.size
	for _, change := range built.changes {
		if change.TruncatedSize > 0 || change.Writes.Size() > c.getContent(change.Base).size {
			resizes, peakSize = append(resizes, change), max(peakSize, change.Writes.Size())
		} else {
			patches = append(patches, change)
		}
	}
	slices.SortFunc(resizes, func(a, b *history.Change) int { return cmp.Compare(a.Writes.Size(), b.Writes.Size()) })
	for _, change := range append(patches, resizes...) {
		var isValid bool
		built.content, isValid = applyMerge(change, c.getContent(change.Base), built.content, peakSize)
		if !isValid {
			c.addViolation(NoLostUpdate, "file=%d version=%d merged a patch over a change made since its base=%d",
				built.file, built.id, change.Base)
		}
	}
}

// applyMerge also reports whether the precondition of change held. peakSize is the largest size that the file had
// during the merges that share its version.
func applyMerge(change *history.Change, base, current *content, peakSize int64) (merged *content, isValid bool) {
	merged, changedBlocks := current.applyChange(change)
	hasValidSize := base.size == current.size
	if change.AllowsGrowth && change.TruncatedSize == 0 {
		if change.Writes.Size() > base.size {
			return merged, change.Writes[0].Offset == current.size && base.size <= current.size
		}
		hasValidSize = base.size <= peakSize
	}
	isChanged := func(blockIndex int64) bool { return !current.hasEqualBlock(base, blockIndex) }
	return merged, hasValidSize && !slices.ContainsFunc(changedBlocks, isChanged)
}
