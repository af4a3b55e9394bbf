package mount

import (
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/mount/byterange"
)

// maxChangedRangeCount bounds the memory of a changeSet's ranges at 16 MiB.
const maxChangedRangeCount = 1 << 20

// changeSet records how a draft differs from its base.
type changeSet struct {
	baseSize int64
	// ranges has all writes, and appends those with O_APPEND. Both are incomplete if the length of ranges is
	// maxChangedRangeCount.
	ranges, appends []cowstore.Range
	// followsResolvedCommit means that the base is newer than the inode's reader.
	followsResolvedCommit bool
	// hasEditedAppends means that an edit has removed or overwritten appended bytes.
	hasEditedAppends bool
	// periods has the writes and the sizes by their time, while ranges has at most maxLoggedRangeCount elements.
	periods []writePeriod
	truncation
	// survivingSize is the end of the base's bytes that other machines have written after the truncation.
	survivingSize int64
}

// truncation is the removal of the bytes of truncatedVersion from keptSize on, unless truncatedAt is zero.
type truncation struct {
	truncatedAt time.Time
	// leaderTimes has truncatedAt on the clocks of the catalog's leaders, by term.
	leaderTimes map[uint64]time.Time
	// truncatedVersion is the newest version that is known to precede the truncation.
	truncatedVersion cowstore.Version
	keptSize         int64
	hasRemovedBytes  bool
	// isTruncatedAtOpen means that truncatedVersion was current at truncatedAt.
	isTruncatedAtOpen bool
	// isTruncationDeferred means that a lock was held or requested at once, so its holders' writes are no conflict.
	isTruncationDeferred bool
}

func (c *changeSet) addWrite(offset, length int64) {
	c.hasEditedAppends = c.hasEditedAppends || len(byterange.Clip(c.appends, offset, offset+length)) > 0
	c.addPeriod(offset, offset+length)
	if len(c.ranges) < maxChangedRangeCount {
		c.ranges = byterange.Append(c.ranges, cowstore.Range{Offset: offset, Length: length})
	}
}

func (c *changeSet) addPeriod(start, end int64) {
	if len(c.ranges) > maxLoggedRangeCount {
		return
	}
	c.periods = append(c.periods, writePeriod{ChangedAt: time.Now(), Writes: [][2]int64{{start, end}}})
	if len(c.periods) > 2*maxPeriodCount {
		c.periods = joinPeriods(c.periods)
	}
}

func (c *changeSet) addAppend(offset, length int64) {
	c.appends = byterange.Append(c.appends, cowstore.Range{Offset: offset, Length: length})
}

func (c *changeSet) addTruncation(base cowstore.Version, oldSize, size int64) {
	c.hasEditedAppends = c.hasEditedAppends || len(byterange.Clip(c.appends, size, oldSize)) > 0
	c.appends = byterange.Clip(c.appends, 0, size)
	c.addPeriod(size, size)
	if (size < oldSize || size == 0) && (!c.isTruncated() || size <= c.keptSize) {
		c.truncatedAt, c.truncatedVersion, c.keptSize, c.isTruncatedAtOpen = time.Now(), base, size, false
		c.survivingSize, c.hasRemovedBytes, c.leaderTimes = 0, size < c.baseSize, map[uint64]time.Time{}
	} else if size < c.survivingSize {
		// Two truncations with other machines' writes between them cannot move to another version.
		c.survivingSize, c.isTruncationDeferred = size, false
	}
}

func (c *changeSet) isTruncated() bool { return !c.truncatedAt.IsZero() }

// getRemainingBaseSize returns the size of the base after the truncation, if there is one.
func (c *changeSet) getRemainingBaseSize() int64 {
	if c.isTruncated() {
		return max(min(c.baseSize, c.keptSize), c.survivingSize)
	}
	return c.baseSize
}
