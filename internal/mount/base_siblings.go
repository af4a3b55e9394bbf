package mount

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/timbrel-animation/cowstore"
)

const (
	// maxListedCandidates bounds each part of a directory that a search for a base examines, so that its cost does not
	// depend on the directory's size.
	maxListedCandidates = 64
	// maxWordCount bounds the words of a name from which other names are derived.
	maxWordCount = 16
)

var wordPattern = regexp.MustCompile(`[\pL\pN]+`)

// listSiblings returns, by path, the entries of parent that newName may be derived from or that this mount opened last.
func (f *baseFinder) listSiblings(parent *kernelInode, newName string) map[string]*candidate {
	stem := strings.TrimLeft(newName, ".")
	selections := []cowstore.PageOptions{
		{MaxLength: maxListedCandidates},
		{MaxLength: maxListedCandidates, FirstName: strings.TrimSuffix(stem, path.Ext(stem))},
		{Names: listContainedNames(newName)},
	}
	pages := make([][]cowstore.FileInfo, len(selections))
	var group sync.WaitGroup
	for index, selection := range selections {
		group.Go(func() { pages[index], _ = f.client.ReadDirPage(f.ctx, f.inodes.getCatalogPath(parent), selection) })
	}
	group.Wait()
	byPath := map[string]*candidate{}
	for _, info := range slices.Concat(pages...) {
		info.Path = f.inodes.getChildPath(parent, path.Base(info.Path))
		byPath[info.Path] = &candidate{info: info}
	}
	for name, sibling := range f.inodes.listOpenedChildren(parent) {
		// The caller holds the mutex of one sibling, so waiting for another could deadlock.
		if childPath := f.inodes.getChildPath(parent, name); sibling.mutex.TryRLock() {
			known := cmp.Or(byPath[childPath], &candidate{info: sibling.info})
			byPath[childPath], known.info.Path, known.openedAt = known, childPath, sibling.provenance.openedAt
			sibling.mutex.RUnlock()
		}
	}
	return byPath
}

// listContainedNames returns name, and each part of it that consists of whole words.
func listContainedNames(name string) []string {
	names, words := []string{name}, wordPattern.FindAllStringIndex(name, maxWordCount)
	for index, first := range words {
		for _, last := range words[index:] {
			names = append(names, name[first[0]:last[1]])
		}
	}
	return names
}

// recordOpen adds n to the recently opened children of its directory.
func (t *inodeTable) recordOpen(n *kernelInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	directory := &n.link.parent.link
	names := slices.DeleteFunc(directory.openedNames, func(name string) bool { return name == n.link.name })
	names = append(names, n.link.name)
	directory.openedNames = names[max(0, len(names)-maxListedCandidates):]
}

func (t *inodeTable) listOpenedChildren(parent *kernelInode) map[string]*kernelInode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	children := map[string]*kernelInode{}
	for _, name := range parent.link.openedNames {
		if child := parent.link.children[name]; child != nil {
			children[name] = child
		}
	}
	return children
}
