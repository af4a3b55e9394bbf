package mirror

import (
	"context"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// maxLineageLength bounds the files that are examined as the origins of one.
const maxLineageLength = 16

// fileContent is a root of the source that a step needs in the destination.
type fileContent struct {
	root tree.Root
	// path is that of a file which has it, for messages.
	path string
	// existingPath is a file of the destination that has it. If that is empty, the step stages it.
	existingPath string
	// relatives are the files that it derives from. If none is known, it is compared with its whole family.
	relatives []existingFile
	// parts are staged before it. isPart is set in each of them.
	parts  []*fileContent
	isPart bool
}

// existingFile is a file of the destination, with the root that it has in the source. That is zero if it is unknown.
type existingFile struct {
	path   string
	source tree.Root
}

// contentSet finds what the destination has of some files of the source.
type contentSet struct {
	// position is nil if the source no longer has what the destination shows.
	position *treeReader
	// baseInodes has the files from which each has taken content since the position. It is nil if the log has expired.
	baseInodes map[uint64][]uint64
	// oldEntries has inodes of the position, with nil for absent ones.
	oldEntries map[uint64]*entry

	byRoot map[tree.Root]*fileContent
	// members has all files that the destination has of some families.
	members map[block.FamilyID][]existingFile
	// existingPaths has a path for each root of members.
	existingPaths map[tree.Root]string
}

func newContentSet(position *treeReader, diff *treeDiff) *contentSet {
	s := &contentSet{
		position: position, oldEntries: map[uint64]*entry{}, byRoot: map[tree.Root]*fileContent{},
		members: map[block.FamilyID][]existingFile{}, existingPaths: map[tree.Root]string{},
	}
	if position != nil {
		for _, pair := range diff.pairs {
			if pair.new != nil {
				s.oldEntries[pair.new.Inode] = pair.old
			}
		}
	}
	s.addMembers(diff.equalFiles)
	return s
}

// decodeRoot takes a file. It returns zero for an invalid root, which only a faulty client can have committed.
func decodeRoot(file *entry) tree.Root {
	root, _ := tree.DecodeRoot(file.GetRoot())
	return root
}

func (s *contentSet) addLineage(changes []*protocol.MirrorChange) {
	s.baseInodes = map[uint64][]uint64{}
	for _, change := range changes {
		if inode := change.Inodes[0]; change.BaseInode != 0 && !slices.Contains(s.baseInodes[inode], change.BaseInode) {
			s.baseInodes[inode] = append(s.baseInodes[inode], change.BaseInode)
		}
	}
}

func (s *contentSet) addMembers(files []*entry) {
	for _, file := range files {
		if root := decodeRoot(file); s.existingPaths[root] == "" {
			s.existingPaths[root] = file.Path
			s.members[root.Family] = append(s.members[root.Family], existingFile{file.Path, root})
		}
	}
}

// listLineage returns inode and the files that its content may derive from.
func (s *contentSet) listLineage(inode uint64) []uint64 {
	lineage := []uint64{inode}
	for next := 0; next < len(lineage); next++ {
		for _, base := range slices.Backward(s.baseInodes[lineage[next]]) {
			if len(lineage) < maxLineageLength && !slices.Contains(lineage, base) {
				lineage = append(lineage, base)
			}
		}
	}
	return lineage
}

// addPairs adds the content that pairs need.
func (s *contentSet) addPairs(ctx context.Context, pairs []entryPair) error {
	var files []entryPair
	for _, pair := range pairs {
		if !pair.needsContent() {
			continue
		}
		root, err := tree.DecodeRoot(pair.new.Root)
		if err != nil {
			return describeFileError(pair.new.Path, err)
		}
		if s.byRoot[root] == nil {
			s.byRoot[root], files = &fileContent{root: root, path: pair.new.Path}, append(files, pair)
		}
	}
	err := s.loadLineages(ctx, files)
	unknownFamilies := map[uint64]bool{}
	for _, pair := range files {
		needed := s.byRoot[decodeRoot(pair.new)]
		s.findRelatives(needed, pair)
		if _, isKnown := s.members[needed.root.Family]; !isKnown && needed.existingPath == "" && needed.relatives == nil {
			unknownFamilies[uint64(needed.root.Family)] = true
		}
	}
	if err == nil && s.position != nil {
		err = s.loadMembers(ctx, slices.Sorted(maps.Keys(unknownFamilies)))
	}
	for _, pair := range files {
		if needed := s.byRoot[decodeRoot(pair.new)]; err != nil {
			delete(s.byRoot, needed.root)
		} else if needed.existingPath == "" {
			needed.existingPath = s.existingPaths[needed.root]
		}
	}
	return err
}

func (s *contentSet) loadLineages(ctx context.Context, files []entryPair) error {
	if s.position == nil {
		return nil
	}
	var unknown []uint64
	for _, pair := range files {
		for _, inode := range s.listLineage(pair.new.Inode) {
			if _, isKnown := s.oldEntries[inode]; !isKnown {
				unknown = append(unknown, inode)
			}
		}
	}
	found, err := s.position.findInodes(ctx, unknown)
	if err == nil {
		for _, inode := range unknown {
			s.oldEntries[inode] = found[inode]
		}
	}
	return err
}

func (s *contentSet) loadMembers(ctx context.Context, families []uint64) error {
	files, err := s.position.listFamilies(ctx, families)
	if err == nil {
		for _, family := range families {
			s.members[block.FamilyID(family)] = nil
		}
		s.addMembers(files)
	}
	return err
}

func (s *contentSet) findRelatives(needed *fileContent, pair entryPair) {
	if s.position == nil {
		if pair.old != nil {
			needed.relatives = []existingFile{{path: pair.old.Path}}
		}
		return
	}
	for _, inode := range s.listLineage(pair.new.Inode) {
		switch old := s.oldEntries[inode]; {
		case old.GetRoot().GetFamily() != uint64(needed.root.Family):
		case decodeRoot(old) == needed.root:
			needed.existingPath = old.Path
		case s.baseInodes != nil:
			needed.relatives = append(needed.relatives, existingFile{old.Path, decodeRoot(old)})
		}
	}
}
