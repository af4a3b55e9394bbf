package mount

import (
	"cmp"
	"encoding/json"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore"
)

// A program that opens with O_TRUNC and then waits for a lock must not remove what the holder writes meanwhile, and a
// version does not show which of its bytes were written. A mount therefore lists its writes under a lock on the whole
// file in an extended attribute (docs/internals/formats/catalog.md).

const (
	writeLogAttribute   = "cowstore.locked-writes"
	maxWriteLogSize     = 32 << 10
	maxLoggedRangeCount = 2048
	maxPeriodCount      = 32
	// maxChecksummedSize is the size up to which a log identifies its version by content, and so survives a touch.
	maxChecksummedSize = 64 << 10
)

// writeLog lists the writes since version Since that remain in the version with Size and Fingerprint.
type writeLog struct {
	Since       cowstore.Version `json:"since"`
	Size        int64            `json:"size"`
	Fingerprint int64            `json:"fingerprint"`
	Periods     []writePeriod    `json:"periods"`
}

// writePeriod has consecutive writes, of which the last was to the version Base.
type writePeriod struct {
	Base cowstore.Version `json:"base"`
	// ChangedAt is the time of its last write or truncation, on the leader's clock in Term or, if that is 0, the writer's.
	ChangedAt time.Time `json:"changed_at"`
	Term      uint64    `json:"term,omitempty"`
	// Writes has the start and the end of each range. An empty one is a size that the commit has set.
	Writes [][2]int64 `json:"writes"`
}

// followsTruncation is also true if the two times are not comparable, so that no later write is removed.
func (p writePeriod) followsTruncation(changes changeSet) bool {
	return p.Base >= changes.truncatedVersion && !p.ChangedAt.Before(changes.getTime(p.Term))
}

// computeFingerprint tells the version of a log from a later one that has inherited the attribute.
func computeFingerprint(content io.ReaderAt, info cowstore.FileInfo) (int64, error) {
	if info.Size > maxChecksummedSize {
		return info.ModifiedTime.UnixNano(), nil
	}
	data, err := readPadded(content, 0, int(info.Size))
	return int64(crc32.ChecksumIEEE(data)), err
}

// readWriteLog returns the log among the attributes of info if it describes that version, and otherwise an empty one.
func readWriteLog(content io.ReaderAt, info cowstore.FileInfo) (log writeLog, err error) {
	if json.Unmarshal(info.ExtendedAttributes[writeLogAttribute], &log) == nil && log.Size == info.Size {
		var fingerprint int64
		if fingerprint, err = computeFingerprint(content, info); fingerprint == log.Fingerprint {
			return log, err
		}
	}
	return writeLog{Since: info.Version}, err
}

// encodeWriteLog returns the attribute for the commit of the draft, or nil if that has none.
func (d *draft) encodeWriteLog() (encoded []byte, err error) {
	n := d.inode
	if n.save.GetDiversion() != nil || n.reader == nil || len(d.changes.ranges) > maxLoggedRangeCount ||
		!d.changes.isTruncationDeferred && !d.volume.locks.hasWholeLock(n) {
		return nil, nil
	}
	var log writeLog
	if d.changes.getRemainingBaseSize() > 0 {
		base := n.reader.Info()
		base.ExtendedAttributes, base.ModifiedTime = n.info.ExtendedAttributes, d.baseModifiedTime
		if log, err = readWriteLog(n.reader, base); err != nil {
			return nil, err
		}
	}
	clock, err := d.volume.compareClocks(d.volume.fileCtx)
	if err != nil {
		return nil, err
	}
	log.addCommit(d, clock)
	if log.Fingerprint, err = computeFingerprint(d, n.info); err != nil {
		return nil, err
	}
	return log.encodeAttribute(n.info), nil
}

// encodeAttribute returns nil if the log does not fit among the extended attributes of info.
func (l *writeLog) encodeAttribute(info cowstore.FileInfo) []byte {
	encoded, err := json.Marshal(l)
	if err != nil || len(encoded) > maxWriteLogSize || checkExtendedAttributes(addWriteLog(info, encoded)) != nil {
		return nil
	}
	return encoded
}

// encodeTouchedWriteLog returns the attribute that describes the version info once that has modifiedTime, or nil if
// its attribute needs no change.
func encodeTouchedWriteLog(info cowstore.FileInfo, modifiedTime time.Time) []byte {
	if info.Size <= maxChecksummedSize || modifiedTime.Equal(info.ModifiedTime) {
		return nil
	}
	// The fingerprint of a file of this size needs no content.
	log, err := readWriteLog(nil, info)
	if err != nil || log.Size != info.Size {
		return nil
	}
	log.Fingerprint = modifiedTime.UnixNano()
	return log.encodeAttribute(info)
}

// addWriteLog returns the extended attributes of info with the log encoded.
func addWriteLog(info cowstore.FileInfo, encoded []byte) map[string][]byte {
	attributes := map[string][]byte{}
	maps.Copy(attributes, info.ExtendedAttributes)
	attributes[writeLogAttribute] = encoded
	return attributes
}

// addCommit adds the changes of d, and removes the writes that these replace.
func (l *writeLog) addCommit(d *draft, clock clockComparison) {
	earlierCount := len(l.Periods)
	for _, period := range d.changes.periods {
		period.Base, period.Term, period.ChangedAt = d.baseVersion, clock.term, clock.convertWriteTime(period.ChangedAt)
		l.Periods = append(l.Periods, period)
	}
	var later [][2]int64
	for index, period := range slices.Backward(l.Periods) {
		end := d.size
		if index < earlierCount && d.changes.isTruncated() && !period.followsTruncation(d.changes) {
			end = d.changes.keptSize
		}
		var remaining [][2]int64
		for _, write := range period.Writes {
			write = [2]int64{min(write[0], end), min(write[1], end)}
			if write[1] > 0 && !coversInterval(later, write) {
				remaining = append(remaining, write)
			}
		}
		l.Periods[index].Writes, later = remaining, mergeIntervals(slices.Concat(later, remaining))
	}
	l.Size = d.size
	l.Periods = joinPeriods(slices.DeleteFunc(l.Periods, func(p writePeriod) bool { return len(p.Writes) == 0 }))
}

// joinPeriods reduces periods to maxPeriodCount, by joining those that end closest in time. A truncation within a
// period keeps all of its writes.
func joinPeriods(periods []writePeriod) []writePeriod {
	getGap := func(index int) time.Duration { return periods[index+1].ChangedAt.Sub(periods[index].ChangedAt).Abs() }
	for len(periods) > maxPeriodCount {
		closest := 0
		for index := range len(periods) - 1 {
			if getGap(index) < getGap(closest) {
				closest = index
			}
		}
		periods[closest+1].Writes = mergeIntervals(slices.Concat(periods[closest].Writes, periods[closest+1].Writes))
		periods = slices.Delete(periods, closest, closest+1)
	}
	return periods
}

// hasOnlyTruncations reports whether the commits after version are known to have written no byte that remains.
func (l *writeLog) hasOnlyTruncations(version cowstore.Version) bool {
	return l.Since <= version && !slices.ContainsFunc(l.Periods, func(p writePeriod) bool { return p.Base >= version })
}

func coversInterval(merged [][2]int64, interval [2]int64) bool {
	return slices.ContainsFunc(merged, func(m [2]int64) bool { return m[0] <= interval[0] && interval[1] <= m[1] })
}

// mergeIntervals sorts intervals, and joins those that overlap or touch.
func mergeIntervals(intervals [][2]int64) (merged [][2]int64) {
	slices.SortFunc(intervals, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
	for _, interval := range intervals {
		if last := len(merged) - 1; last >= 0 && interval[0] <= merged[last][1] {
			merged[last][1] = max(merged[last][1], interval[1])
		} else {
			merged = append(merged, interval)
		}
	}
	return merged
}

// truncateBeforeWrites gives the unmodified draft the content that results if the truncation in changes precedes the
// later periods of log.
func (d *draft) truncateBeforeWrites(changes changeSet, log writeLog) error {
	clock, err := d.volume.compareClocks(d.volume.fileCtx)
	if err != nil {
		return err
	}
	changes.recordClock(clock)
	kept := [][2]int64{{0, changes.keptSize}}
	for _, period := range log.Periods {
		if period.followsTruncation(changes) {
			kept = append(kept, period.Writes...)
		}
	}
	var end int64
	for _, interval := range mergeIntervals(kept) {
		if err := d.zeroRange(end, min(interval[0], d.size)); err != nil {
			return err
		}
		end = min(max(end, interval[1]), d.size)
	}
	return d.truncate(end)
}
