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
// file in an extended attribute (docs/formats/catalog.md).

const (
	writeLogAttribute = "cowstore.locked-writes"
	maxWriteLogSize   = 4 << 10
	// maxChecksummedSize is the size up to which a log identifies its version by content, and so survives a touch.
	maxChecksummedSize = 4 << 10
)

// writeLog lists the writes since version Since that remain in the version with Size and Fingerprint.
type writeLog struct {
	Since       cowstore.Version `json:"since"`
	Size        int64            `json:"size"`
	Fingerprint int64            `json:"fingerprint"`
	Commits     []loggedCommit   `json:"commits"`
}

type loggedCommit struct {
	Base cowstore.Version `json:"base"`
	// ChangedAt is the time of its last write or truncation.
	ChangedAt time.Time `json:"changed_at"`
	// Writes has the start and the end of each range. An empty one is a size that the commit has set.
	Writes [][2]int64 `json:"writes"`
}

func (c loggedCommit) followsTruncation(changes changeSet) bool {
	return c.Base >= changes.truncatedVersion && !c.ChangedAt.Before(changes.truncatedAt)
}

// computeFingerprint tells the version of a log from a later one that has inherited the attribute.
func computeFingerprint(content io.ReaderAt, info cowstore.FileInfo) (int64, error) {
	if info.Size > maxChecksummedSize {
		return info.ModifiedTime.UnixNano(), nil
	}
	data, err := readPadded(content, 0, int(info.Size))
	return int64(crc32.ChecksumIEEE(data)), err
}

// readWriteLog returns the log among attributes if it describes version, and otherwise an empty one.
func readWriteLog(version *cowstore.Reader, attributes map[string][]byte) (log writeLog, err error) {
	if json.Unmarshal(attributes[writeLogAttribute], &log) == nil && log.Size == version.Size() {
		var fingerprint int64
		if fingerprint, err = computeFingerprint(version, version.Info()); fingerprint == log.Fingerprint {
			return log, err
		}
	}
	return writeLog{Since: version.Info().Version}, err
}

// encodeWriteLog returns the attribute for the commit of the draft, or nil if that has none.
func (d *draft) encodeWriteLog() (encoded []byte, err error) {
	n := d.inode
	if n.diversion != nil || n.reader == nil ||
		!d.changes.isTruncationDeferred && !slices.ContainsFunc(d.volume.locks.listHolders(n), (*lockHolder).hasWholeLock) {
		return nil, nil
	}
	var log writeLog
	if d.changes.getRemainingBaseSize() > 0 {
		if log, err = readWriteLog(n.reader, n.info.ExtendedAttributes); err != nil {
			return nil, err
		}
	}
	log.addCommit(d)
	if log.Fingerprint, err = computeFingerprint(d, n.info); err != nil {
		return nil, err
	}
	for ; len(log.Commits) > 0; log.Since, log.Commits = log.Commits[0].Base+1, log.Commits[1:] {
		encoded, err := json.Marshal(log)
		if len(encoded) <= maxWriteLogSize && checkExtendedAttributes(addWriteLog(n.info, encoded)) == nil {
			return encoded, err
		}
	}
	return nil, nil
}

// addWriteLog returns the extended attributes of info with the log encoded.
func addWriteLog(info cowstore.FileInfo, encoded []byte) map[string][]byte {
	attributes := map[string][]byte{}
	maps.Copy(attributes, info.ExtendedAttributes)
	attributes[writeLogAttribute] = encoded
	return attributes
}

// addCommit adds the changes of d, and removes the writes that these replace.
func (l *writeLog) addCommit(d *draft) {
	changes := d.changes
	added := loggedCommit{Base: d.baseVersion, ChangedAt: changes.changedAt}
	for _, written := range clipRanges(changes.ranges, 0, d.size) {
		added.Writes = append(added.Writes, [2]int64{written.Offset, written.Offset + written.Length})
	}
	if d.size > changes.getRemainingBaseSize() || changes.isTruncated() && changes.survivingSize == 0 {
		added.Writes = append(added.Writes, [2]int64{d.size, d.size})
	}
	added.Writes = mergeIntervals(added.Writes)
	var commits []loggedCommit
	for _, commit := range l.Commits {
		end := d.size
		if changes.isTruncated() && !commit.followsTruncation(changes) {
			end = changes.keptSize
		}
		for index, write := range commit.Writes {
			commit.Writes[index] = [2]int64{min(write[0], end), min(write[1], end)}
		}
		commit.Writes = slices.DeleteFunc(commit.Writes, func(write [2]int64) bool {
			return write[1] == 0 ||
				slices.ContainsFunc(added.Writes, func(later [2]int64) bool { return later[0] <= write[0] && write[1] <= later[1] })
		})
		if len(commit.Writes) > 0 {
			commits = append(commits, commit)
		}
	}
	l.Size, l.Commits = d.size, append(commits, added)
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
// later commits of log.
func (d *draft) truncateBeforeWrites(changes changeSet, log writeLog) error {
	kept := [][2]int64{{0, changes.keptSize}}
	for _, commit := range log.Commits {
		if commit.followsTruncation(changes) {
			kept = append(kept, commit.Writes...)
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
