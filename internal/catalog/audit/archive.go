package audit

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// segmentLength is the number of sequences in one file. It is part of the stored format.
	segmentLength = 1 << 14
	// maxPageSize exceeds a usual segment, and any one record.
	maxPageSize = 4 << 20
	// segmentNameFormat takes segment.index and segment.majorityUser.
	segmentNameFormat = "%016x-%08x.v1.gz"
)

// segment is an immutable file with the records of the sequences [index, index+1) * segmentLength.
type segment struct {
	index uint64
	// majorityUser is the hash of the user who has over half of the records, or 0.
	majorityUser uint32
	size         int64
	// endTime is that of the last record, and the file's modification time.
	endTime time.Time
}

// findSegmentEnd returns the first sequence after the segment that has sequence.
func findSegmentEnd(sequence uint64) uint64 { return (sequence/segmentLength + 1) * segmentLength }

func hashUser(user string) uint32 { return crc32.ChecksumIEEE([]byte(user)) | 1 }

// archive is one replica's directory of segments. One goroutine changes it, and any number read it.
type archive struct {
	directory string

	mutex sync.Mutex
	// segments is sorted by index. A change other than an append replaces the slice.
	segments []segment
}

func (a *archive) formatPath(stored segment) string {
	return filepath.Join(a.directory, fmt.Sprintf(segmentNameFormat, stored.index, stored.majorityUser))
}

func (a *archive) listSegments() []segment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.segments
}

func (a *archive) setSegments(segments []segment) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.segments = segments
}

// getEnd returns the first sequence after the newest segment, or 0.
func (a *archive) getEnd() uint64 {
	if segments := a.listSegments(); len(segments) > 0 {
		return (segments[len(segments)-1].index + 1) * segmentLength
	}
	return 0
}

// loadSegments lists the directory, which may be absent.
func (a *archive) loadSegments() error {
	entries, err := os.ReadDir(a.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var segments []segment
	for _, entry := range entries {
		var stored segment
		_, err := fmt.Sscanf(entry.Name(), segmentNameFormat, &stored.index, &stored.majorityUser)
		if err != nil || filepath.Base(a.formatPath(stored)) != entry.Name() {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		stored.size, stored.endTime = info.Size(), info.ModTime()
		segments = append(segments, stored)
	}
	a.setSegments(segments)
	return nil
}

// appendSegment takes at least one record. All have one segment, which follows those of the archive.
func (a *archive) appendSegment(records []*protocol.AuditRecord) error {
	countByUser, added := map[string]int{}, segment{index: records[0].Sequence / segmentLength}
	for _, record := range records {
		if countByUser[record.User]++; countByUser[record.User] > len(records)/2 {
			added.majorityUser = hashUser(record.User)
		}
	}
	added.endTime = time.Unix(0, records[len(records)-1].Time)
	if err := a.writeSegment(&added, records); err != nil {
		return err
	}
	a.setSegments(append(a.listSegments(), added))
	return nil
}

// writeSegment sets written.size.
func (a *archive) writeSegment(written *segment, records []*protocol.AuditRecord) error {
	if err := atomicfile.CreateDirectories(a.directory, 0o700); err != nil {
		return err
	}
	path := a.formatPath(*written)
	err := atomicfile.Save(path, func(file io.Writer) (err error) {
		buffered := bufio.NewWriter(file)
		output, err := gzip.NewWriterLevel(buffered, gzip.BestSpeed)
		if err != nil {
			return err
		}
		for _, record := range records {
			if _, err := protodelim.MarshalTo(output, record); err != nil {
				return err
			}
		}
		return errors.Join(output.Close(), buffered.Flush())
	})
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	written.size = info.Size()
	return os.Chtimes(path, written.endTime, written.endTime)
}

// readSegment returns up to maxCount records from first on. It reads the whole file, whose checksum is at its end.
func (a *archive) readSegment(stored segment, first uint64, maxCount int) (records []*protocol.AuditRecord, err error) {
	file, err := os.Open(a.formatPath(stored))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	for input := bufio.NewReader(decompressor); err == nil; {
		if len(records) == maxCount {
			if _, err = io.Copy(io.Discard, input); err == nil {
				return records, nil
			}
			break
		}
		record := &protocol.AuditRecord{}
		if err = protodelim.UnmarshalFrom(input, record); errors.Is(err, io.EOF) {
			return records, nil
		}
		if record.Sequence >= first {
			records = append(records, record)
		}
	}
	return nil, fmt.Errorf("read %s: %w", file.Name(), err)
}

// findLastSequence returns the highest readable sequence below end, which is the start of a segment, or 0.
func (a *archive) findLastSequence(end uint64) uint64 {
	for _, stored := range slices.Backward(a.listSegments()) {
		if stored.index < end/segmentLength {
			// A listing that reaches an unreadable segment reports it.
			if records, _ := a.readSegment(stored, 0, segmentLength); len(records) > 0 {
				return records[len(records)-1].Sequence
			}
		}
	}
	return 0
}

// readPage implements protocol.ReadAuditArchive.
func (a *archive) readPage(request *protocol.ReadAuditArchiveRequest) (page *protocol.AuditArchivePage, err error) {
	page = &protocol.AuditArchivePage{EndSequence: a.getEnd()}
	for _, stored := range a.listSegments() {
		if stored.index < request.FirstSequence/segmentLength {
			continue
		}
		page.Records, err = a.readSegment(stored, request.FirstSequence, int(request.MaxCount))
		if err != nil && request.SkipsUnreadable {
			slog.Error("skipping an unreadable file of the audit archive", "error", err)
			page.HasSkipped, err = true, nil
		} else if err != nil || len(page.Records) > 0 {
			break
		}
	}
	size := 0
	for index, record := range page.Records {
		if size += record.SizeVT(); size > maxPageSize {
			page.Records = page.Records[:index]
			break
		}
	}
	return page, err
}

// limitSize makes one step toward maxSize, and reports whether it has. It keeps the newest segment, and those that end
// after keptTime. If one user's segments fill half of the archive, it removes only that user's records, so nobody can
// displace more than half of the others'.
func (a *archive) limitSize(maxSize int64, keptTime time.Time) (hasChanged bool, _ error) {
	segments, sizeByUser, totalSize := a.listSegments(), map[uint32]int64{}, int64(0)
	for _, stored := range segments {
		totalSize += stored.size
		sizeByUser[stored.majorityUser] += stored.size
	}
	if totalSize <= maxSize {
		return false, nil
	}
	index := slices.IndexFunc(segments, func(stored segment) bool {
		return stored.majorityUser != 0 && sizeByUser[stored.majorityUser] > totalSize/2
	})
	removed := segments[max(index, 0)]
	if removed.endTime.After(keptTime) || removed == segments[len(segments)-1] {
		return false, nil
	}
	var replacements []segment
	if index >= 0 {
		// The records of an unreadable segment are lost already.
		records, _ := a.readSegment(removed, 0, segmentLength)
		records = slices.DeleteFunc(records,
			func(record *protocol.AuditRecord) bool { return hashUser(record.User) == removed.majorityUser })
		if len(records) > 0 {
			replacements = []segment{{index: removed.index, endTime: removed.endTime}}
			if err := a.writeSegment(&replacements[0], records); err != nil {
				return false, err
			}
		}
	}
	index = max(index, 0)
	a.setSegments(slices.Concat(segments[:index], replacements, segments[index+1:]))
	return true, os.Remove(a.formatPath(removed))
}
