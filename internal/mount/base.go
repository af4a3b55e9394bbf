package mount

import (
	"bytes"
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
	// minSharedSize is the size below which uploading a file costs less than finding a base.
	minSharedSize = 64 << 10
	// maxComparedCandidates bounds the files whose digests one search reads, and maxProbedCandidates those of which it
	// reads probeLength bytes at two offsets.
	maxComparedCandidates = 8
	maxProbedCandidates   = 2
	probeLength           = 256
)

// candidate is a file that a new file may be about to replace, or a copy of.
type candidate struct {
	info     cowstore.FileInfo
	openedAt time.Time
	wasRead  bool
	// nameScore is the length of the part of the name that occurs in the new file's name.
	nameScore int

	reader *cowstore.Reader
	// matchCount counts the blocks that equal those of the new file.
	matchCount int
}

// contentSample is the first bytes that were written to a new file.
type contentSample struct {
	offset  int64
	content []byte
}

// baseFinder chooses the file whose blocks a draft reuses.
type baseFinder struct {
	*volume
	draft  *draft
	sample contentSample
}

// findBase opens the file that is most similar to the sample, or returns nil. Errors only cost uploads, so it ignores
// them.
func (f *baseFinder) findBase() *cowstore.Reader {
	release, err := f.pins.reservePins(maxComparedCandidates)
	if err != nil {
		return nil
	}
	defer release()
	parent, name := f.inodes.getLocation(f.draft.inode)
	isReplacement := f.draft.changes.baseSize > 0 && f.draft.inode.reader != nil
	var candidates []*candidate
	if isReplacement {
		candidates = f.listLaterReads(f.draft.inode)
	} else {
		candidates = rankCandidates(f.listCandidates(parent, name), name)
	}
	getDigests := sync.OnceValue(f.computeDigests)
	var group sync.WaitGroup
	for _, c := range candidates {
		group.Go(func() {
			if c.reader, _ = f.client.Open(f.ctx, c.info.Path); c.reader != nil {
				c.matchCount = countMatches(c.reader, getDigests())
			}
		})
	}
	group.Wait()
	candidates = slices.DeleteFunc(candidates, func(c *candidate) bool { return c.reader == nil })
	base := f.chooseBase(candidates, name, isReplacement)
	for _, c := range candidates {
		if c.reader != base {
			c.reader.Close()
		}
	}
	return base
}

// chooseBase prefers equal blocks, then bytes at another offset. Without either, it trusts a name that looks temporary.
// The replacement of a file needs as many equal blocks as that file has.
func (f *baseFinder) chooseBase(candidates []*candidate, name string, isReplacement bool) *cowstore.Reader {
	if len(candidates) == 0 {
		return nil
	}
	best := slices.MaxFunc(candidates, func(a, b *candidate) int { return cmp.Compare(a.matchCount, b.matchCount) })
	replaced := f.draft.inode.reader
	if isReplacement && (best.matchCount == 0 || best.matchCount < countMatches(replaced, f.computeDigests())) {
		return nil
	}
	if best.matchCount > 0 {
		return best.reader
	}
	for _, c := range candidates[:min(len(candidates), maxProbedCandidates)] {
		if (c.wasRead || c.nameScore > 0) && f.sample.sharesBytesWith(c.reader) {
			return c.reader
		}
	}
	if best.nameScore == len(path.Base(best.info.Path)) || temporaryNamePattern.MatchString(name) {
		return best.reader
	}
	return nil
}

func (s contentSample) sharesBytesWith(reader *cowstore.Reader) bool {
	probe, length := make([]byte, probeLength), min(int64(len(s.content)), reader.Size()-s.offset)
	return length > 0 && slices.ContainsFunc([]int64{length / 2, length / 8}, func(position int64) bool {
		_, err := reader.ReadAt(probe, s.offset+position)
		return err == nil && bytes.Count(probe, probe[:1]) < len(probe) && bytes.Contains(s.content, probe)
	})
}

// rankCandidates returns the likeliest files: by name, then those that this mount read or opened last, then the newest.
func rankCandidates(candidates []*candidate, newName string) []*candidate {
	candidates = slices.DeleteFunc(candidates, func(c *candidate) bool {
		return c.info.Type != cowstore.TypeFile || c.info.Version == 0 || c.info.Size < minSharedSize
	})
	getReadTime := func(c *candidate) (readAt time.Time) {
		if c.wasRead {
			readAt = c.openedAt
		}
		return readAt
	}
	for _, c := range candidates {
		name := path.Base(c.info.Path)
		for _, part := range []string{strings.TrimSuffix(name, path.Ext(name)), name} {
			if strings.Contains(newName, part) {
				c.nameScore = len(part)
			}
		}
	}
	slices.SortFunc(candidates, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(b.nameScore, a.nameScore), getReadTime(b).Compare(getReadTime(a)),
			b.openedAt.Compare(a.openedAt), b.info.ModifiedTime.Compare(a.info.ModifiedTime))
	})
	return candidates[:min(len(candidates), maxComparedCandidates)]
}

// listCandidates returns the likeliest of the recently read files. For a draft of more than a block or of
// minStagedSize, it adds some of its siblings.
func (f *baseFinder) listCandidates(parent *kernelInode, newName string) []*candidate {
	read := rankCandidates(f.recentReads.listFiles(), newName)
	byPath := map[string]*candidate{}
	if f.draft.size > min(int64(f.draft.staged.blockSize), minStagedSize) {
		byPath = f.listSiblings(parent, newName)
	}
	for _, c := range read[:min(len(read), maxComparedCandidates/2)] {
		byPath[c.info.Path] = c
	}
	return slices.Collect(maps.Values(byPath))
}

// computeDigests returns the digests of the leading blocks.
func (f *baseFinder) computeDigests() []cowstore.Digest {
	if f.sample.offset != 0 {
		return nil
	}
	blocks := slices.Collect(slices.Chunk(f.sample.content, f.draft.staged.blockSize))
	digests := make([]cowstore.Digest, len(blocks))
	var group sync.WaitGroup
	for index, block := range blocks {
		group.Go(func() { digests[index] = cowstore.ComputeDigest(block) })
	}
	group.Wait()
	return digests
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
