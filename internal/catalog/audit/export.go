package audit

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// An export is the part of a catalog backup that has archived records. It is a series of AuditArchivePage messages,
// each preceded by its length, then a length of 0, and then the sequence at which the next export continues.

// maxExportedSegmentCount gives a full backup as many records as the state keeps without an archive.
const maxExportedSegmentCount = capacity / segmentLength

// FindExportEnd returns the sequence below which a backup of reader needs the archive, or 0. If hasLaterCommands, the
// backup also has log entries, which may drop more records from the state.
func (s *Service) FindExportEnd(reader state.Reader, hasLaterCommands bool) (end uint64) {
	if s.archiver == nil {
		return 0
	}
	if end = archivedEnd.Get(reader); end > 0 {
		end = findSegmentEnd(end - 1)
	}
	if hasLaterCommands && s.archiver.loadArchive() == nil {
		end = max(end, s.archiver.archive.getEnd())
	}
	return end
}

// WriteExport writes the newest archived records in [first, end). It returns the ranges that no replica serves, instead
// of an error, because the backup of the files must not fail with the archive. If the last range reaches end, the next
// export continues at its start.
func (s *Service) WriteExport(
	ctx context.Context, output io.Writer, first, end uint64,
) (missing []*protocol.AuditRange, _ error) {
	_ = s.archiver.loadArchive() // fetchPage then asks the other replicas.
	if segments := s.archiver.archive.listSegments(); len(segments) > maxExportedSegmentCount {
		first = max(first, segments[len(segments)-maxExportedSegmentCount].index*segmentLength)
	}
	source := exportSource{archiver: s.archiver, voters: s.archiver.listVoters()}
	for first < end {
		records, hasGap := source.fetchPage(ctx, first, end)
		if records = trimPage(records, end); len(records) == 0 {
			if hasGap {
				missing = append(missing, &protocol.AuditRange{First: max(first, 1), Last: end - 1})
			} else {
				first = end
			}
			break
		}
		if hasGap && records[0].Sequence > max(first, 1) {
			missing = append(missing, &protocol.AuditRange{First: max(first, 1), Last: records[0].Sequence - 1})
		}
		encoded, err := proto.Marshal(&protocol.AuditArchivePage{Records: records})
		if err != nil {
			return nil, err
		}
		if _, err := output.Write(append(binary.BigEndian.AppendUint64(nil, uint64(len(encoded))), encoded...)); err != nil {
			return nil, err
		}
		first = records[len(records)-1].Sequence + 1
	}
	return missing, binary.Write(output, binary.BigEndian, []uint64{0, first})
}

// exportSource reads the voters' archives for one export.
type exportSource struct {
	archiver *Archiver
	// voters omits those that gave no response at an earlier gap, so that not every gap costs their timeouts.
	voters           []*protocol.CatalogReplica
	hasOmittedVoters bool
}

// fetchPage returns the oldest records from first on that any voter can read. hasGap means that older ones may exist.
func (e *exportSource) fetchPage(ctx context.Context, first, end uint64) (oldest []*protocol.AuditRecord, hasGap bool) {
	request := &protocol.ReadAuditArchiveRequest{FirstSequence: first, MaxCount: segmentLength, SkipsUnreadable: true}
	var respondingVoters []*protocol.CatalogReplica
	for _, voter := range e.voters {
		page, err := e.archiver.readArchive(ctx, voter, request)
		if err != nil {
			continue
		}
		if !page.HasSkipped && (len(page.Records) > 0 || page.EndSequence >= end) {
			return page.Records, false
		}
		if len(page.Records) > 0 && (len(oldest) == 0 || page.Records[0].Sequence < oldest[0].Sequence) {
			oldest = page.Records
		}
		respondingVoters, hasGap = append(respondingVoters, voter), hasGap || page.HasSkipped
	}
	e.hasOmittedVoters, e.voters = e.hasOmittedVoters || len(respondingVoters) < len(e.voters), respondingVoters
	return oldest, hasGap || e.hasOmittedVoters
}

// readExport passes each encoded page to readPage, which consumes it. It reads no byte after the export.
func readExport(input io.Reader, readPage func(io.Reader) error) (next uint64, err error) {
	for err == nil {
		var size uint64
		if err = binary.Read(input, binary.BigEndian, &size); err == nil && size == 0 {
			err = binary.Read(input, binary.BigEndian, &next)
			return next, err
		} else if err == nil {
			err = readPage(io.LimitReader(input, int64(min(size, math.MaxInt32))))
		}
	}
	return 0, err
}

// SkipExport consumes an export, and returns the sequence at which the next one continues.
func SkipExport(input io.Reader) (next uint64, _ error) {
	return readExport(input, func(page io.Reader) error {
		_, err := io.Copy(io.Discard, page)
		return err
	})
}

// ImportExports consumes consecutive exports, and writes their records to a new archive in directory.
func ImportExports(directory string, inputs []io.Reader) error {
	imported := archive{directory: directory}
	// pending has the records of one segment, whose other pages may follow in the next export.
	var pending []*protocol.AuditRecord
	var writeError error
	readPage := func(input io.Reader) error {
		var page protocol.AuditArchivePage
		encoded, err := io.ReadAll(input)
		if err == nil {
			err = proto.Unmarshal(encoded, &page)
		}
		if err != nil || len(page.Records) == 0 {
			return err
		}
		if len(pending) > 0 && page.Records[0].Sequence >= findSegmentEnd(pending[0].Sequence) {
			writeError, pending = imported.appendSegment(pending), nil
		}
		pending = slices.Concat(pending, page.Records)
		return writeError
	}
	for _, input := range inputs {
		if _, err := readExport(input, readPage); writeError != nil {
			return writeError
		} else if err != nil {
			return errcode.Corrupt.Errorf("read the backup's audit records: %w", err)
		}
	}
	if len(pending) == 0 {
		return nil
	}
	return imported.appendSegment(pending)
}
