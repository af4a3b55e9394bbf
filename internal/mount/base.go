package mount

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore"
)

const (
	// maxListedCandidates bounds the entries of a directory that one search lists.
	maxListedCandidates = 4096
	// maxComparedCandidates bounds the files whose digests one search reads.
	maxComparedCandidates = 8
)

// candidate is a file that a new file may be about to replace.
type candidate struct {
	name     string
	info     cowstore.FileInfo
	openedAt time.Time
	// nameScore is the length of the part of name that occurs in the new file's name.
	nameScore int

	reader *cowstore.Reader
	// matchCount counts the blocks that equal those of the new file.
	matchCount int
}

// baseFinder chooses the file whose blocks a new file reuses.
type baseFinder struct {
	*volume
}

// findBase opens the file in n's directory that shares the most blocks with the staged bytes of n. If none
// shares any, it trusts a name that looks temporary. It returns nil if there is no such file. Errors only cost uploads,
// so it ignores them.
func (f *baseFinder) findBase(n *kernelInode, staged *stagingBuffer) *cowstore.Reader {
	parent, name := f.inodes.getLocation(n)
	candidates := f.rankCandidates(parent, name)
	getDigests := sync.OnceValue(staged.computeDigests)
	var group sync.WaitGroup
	for _, c := range candidates {
		group.Go(func() {
			c.reader, _ = f.client.Open(f.ctx, f.inodes.getChildPath(parent, c.name))
			if c.reader != nil {
				c.matchCount = countMatches(c.reader, getDigests())
			}
		})
	}
	group.Wait()
	candidates = slices.DeleteFunc(candidates, func(c *candidate) bool { return c.reader == nil })
	slices.SortStableFunc(candidates, func(a, b *candidate) int { return cmp.Compare(b.matchCount, a.matchCount) })
	var base *cowstore.Reader
	for index, c := range candidates {
		if index == 0 && (c.matchCount > 0 || c.nameScore == len(c.name) || temporaryNamePattern.MatchString(name)) {
			base = c.reader
		} else {
			c.reader.Close()
		}
	}
	return base
}

// rankCandidates returns the likeliest files: by name, then those that this mount opened last, then the newest.
func (f *baseFinder) rankCandidates(parent *kernelInode, newName string) []*candidate {
	candidates := slices.DeleteFunc(f.listCandidates(parent), func(c *candidate) bool {
		return c.info.Type != cowstore.TypeFile || c.info.Version == 0 || c.info.Size <= int64(c.info.BlockSize)
	})
	for _, c := range candidates {
		for _, part := range []string{strings.TrimSuffix(c.name, path.Ext(c.name)), c.name} {
			if strings.Contains(newName, part) {
				c.nameScore = len(part)
			}
		}
	}
	slices.SortFunc(candidates, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(b.nameScore, a.nameScore), b.openedAt.Compare(a.openedAt),
			b.info.ModifiedTime.Compare(a.info.ModifiedTime))
	})
	return candidates[:min(len(candidates), maxComparedCandidates)]
}

// listCandidates returns the first entries of the directory, and those that this mount has inodes for.
func (f *baseFinder) listCandidates(parent *kernelInode) []*candidate {
	byName := map[string]*candidate{}
	for info, err := range f.client.ReadDir(f.ctx, f.inodes.getCatalogPath(parent)) {
		if err != nil {
			break
		}
		name := path.Base(info.Path)
		if byName[name] = (&candidate{name: name, info: info}); len(byName) == maxListedCandidates {
			break
		}
	}
	for name, sibling := range f.inodes.listChildren(parent) {
		// The caller holds the mutex of one sibling, so waiting for another could deadlock.
		if sibling.mutex.TryRLock() {
			known := cmp.Or(byName[name], &candidate{name: name, info: sibling.info})
			byName[name], known.openedAt = known, sibling.provenance.openedAt
			sibling.mutex.RUnlock()
		}
	}
	return slices.Collect(maps.Values(byName))
}

// countMatches returns how many of digests equal those of the reader's leading blocks, not counting holes.
func countMatches(reader *cowstore.Reader, digests []cowstore.Digest) (count int) {
	for index, expected := range digests {
		digest, err := reader.ReadDigest(int64(index))
		if err != nil {
			// During an outage, each further read would take another timeout.
			break
		}
		if digest == expected && digest != (cowstore.Digest{}) {
			count++
		}
	}
	return count
}
