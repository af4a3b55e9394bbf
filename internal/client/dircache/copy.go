package dircache

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// entryOverhead approximates the memory of an entry or of a range beyond its text.
const entryOverhead = 128

// directoryCopy is what the cache knows of one directory. All of it was read under one subscription, and so describes
// one state.
type directoryCopy struct {
	inode uint64
	// directory is nil while the directory is uncacheable. It is then not requested until retryTime.
	directory             *protocol.FileInfo
	retryTime, retryDelay time.Duration

	keys         []uint64
	hidesEntries bool
	// isOwned means that the commits of this cache's client update the copy instead of revoking it.
	isOwned bool
	// ranges are sorted, and neither overlap nor touch. entries has the names in them, sorted.
	ranges  []*protocol.NameRange
	entries []*protocol.DirectoryEntry
	size    int
	// siblingCount is the number of subdirectories that are loaded together with the next one that is missing.
	siblingCount int
}

func newDirectoryCopy(read *protocol.DirectoryCopy) *directoryCopy {
	return &directoryCopy{
		inode: read.Directory.GetInode(), directory: read.Directory, keys: read.Keys, hidesEntries: read.HidesEntries,
		isOwned: slices.ContainsFunc(read.Keys, protocol.IsOwnedKey), size: proto.Size(read.Directory) + 8*len(read.Keys),
	}
}

// isBeforeEnd reports whether name is below the end of a range.
func isBeforeEnd(name, end string) bool { return end == "" || name < end }

// findRange returns the range that has name, or nil.
func (c *directoryCopy) findRange(name string) *protocol.NameRange {
	index, isFirst := slices.BinarySearchFunc(c.ranges, name, func(names *protocol.NameRange, name string) int {
		return strings.Compare(names.First, name)
	})
	if !isFirst {
		index--
	}
	if index < 0 || !isBeforeEnd(name, c.ranges[index].End) {
		return nil
	}
	return c.ranges[index]
}

func (c *directoryCopy) searchEntries(name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.entries, name, func(entry *protocol.DirectoryEntry, name string) int {
		return strings.Compare(entry.Name, name)
	})
}

// findBounds returns the indexes of the entries from first up to end.
func (c *directoryCopy) findBounds(first, end string) (lower, upper int) {
	if lower, _ = c.searchEntries(first); end == "" {
		return lower, len(c.entries)
	}
	upper, _ = c.searchEntries(end)
	return lower, upper
}

// addRange adds the entries of read, if it has any names.
func (c *directoryCopy) addRange(read *protocol.DirectoryCopy) {
	if read.Names == nil {
		return
	}
	c.replaceEntries(read.Names.First, read.Names.End, read.Entries)
	merged := &protocol.NameRange{First: read.Names.First, End: read.Names.End}
	c.size -= entryOverhead * len(c.ranges)
	c.ranges = slices.DeleteFunc(c.ranges, func(other *protocol.NameRange) bool {
		if other.End != "" && other.End < merged.First || merged.End != "" && merged.End < other.First {
			return false
		}
		if merged.First = min(merged.First, other.First); merged.End != "" && isBeforeEnd(merged.End, other.End) {
			merged.End = other.End
		}
		return true
	})
	index, _ := slices.BinarySearchFunc(c.ranges, merged, func(left, right *protocol.NameRange) int {
		return strings.Compare(left.First, right.First)
	})
	c.ranges = slices.Insert(c.ranges, index, merged)
	c.size += entryOverhead * len(c.ranges)
}

// replaceEntry stores entry, or removes its name if it has no file. It ignores a name outside the ranges.
func (c *directoryCopy) replaceEntry(entry *protocol.DirectoryEntry) {
	if c.findRange(entry.Name) == nil {
		return
	}
	var replacement []*protocol.DirectoryEntry
	if len(entry.File) > 0 {
		replacement = append(replacement, entry)
	}
	c.replaceEntries(entry.Name, entry.Name+"\x00", replacement)
}

func (c *directoryCopy) replaceEntries(first, end string, entries []*protocol.DirectoryEntry) {
	lower, upper := c.findBounds(first, end)
	c.size += measureEntries(entries) - measureEntries(c.entries[lower:upper])
	c.entries = slices.Replace(c.entries, lower, upper, entries...)
}

func measureEntries(entries []*protocol.DirectoryEntry) (size int) {
	for _, entry := range entries {
		size += entryOverhead + len(entry.Name) + len(entry.File)
	}
	return size
}
