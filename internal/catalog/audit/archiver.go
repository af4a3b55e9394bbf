package audit

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	archiveInterval = time.Second
	// archiveRetryInterval follows a failure.
	archiveRetryInterval = 30 * time.Second
	peerTimeout          = 3 * time.Second
	// maxArchiveSize holds 30 days of 300 records a second, at up to 44 bytes each.
	maxArchiveSize = 32 << 30
)

// ArchiverOptions are the inputs of an Archiver.
type ArchiverOptions struct {
	Directory       string
	Caller          rpc.Caller
	ListOtherVoters func() []*protocol.CatalogReplica
	// GetRetention returns the age below which no record is deleted.
	GetRetention func(state.Reader) time.Duration
}

// Archiver copies the users' records to files of this replica, from feature level 3 on. The state keeps a record until
// a majority of the replicas has archived it, so a replica that is new or was absent copies it from one of those.
type Archiver struct {
	ArchiverOptions
	service *Service
	archive archive
	// loadArchive lists the directory at its first call.
	loadArchive func() error
}

// NewArchiver makes s use an archive. It precedes RegisterHandlers.
func (s *Service) NewArchiver(options ArchiverOptions) *Archiver {
	s.archiver = &Archiver{ArchiverOptions: options, service: s, archive: archive{directory: options.Directory}}
	s.archiver.loadArchive = sync.OnceValue(s.archiver.archive.loadSegments)
	return s.archiver
}

// Run extends the archive, and limits its size, until ctx ends.
func (a *Archiver) Run(ctx context.Context) {
	scheduler := a.service.scheduler
	for delay := archiveInterval; sched.Sleep(ctx, scheduler, delay) == nil; {
		startTime := scheduler.Now()
		switch hasAdvanced, err := a.archiveSegment(ctx); {
		case err != nil && ctx.Err() == nil:
			slog.Error("archive audit records", "directory", a.Directory, "error", err)
			delay = archiveRetryInterval
		case hasAdvanced:
			// A backlog takes at most half of a core.
			delay = scheduler.Now() - startTime
		default:
			delay = archiveInterval
		}
	}
}

// archiveSegment appends the next segment if that is complete.
func (a *Archiver) archiveSegment(ctx context.Context) (hasAdvanced bool, _ error) {
	var completeEnd uint64
	var retention time.Duration
	err := a.service.database.ReadLocal(func(reader state.Reader) error {
		if state.GetLevel(reader) >= feature.Level3 {
			completeEnd, retention = (lastSequence.Get(reader)+1)/segmentLength*segmentLength, a.GetRetention(reader)
		}
		return nil
	})
	if err != nil || completeEnd == 0 {
		return false, err
	}
	if err := a.loadArchive(); err != nil {
		return false, err
	}
	records, err := a.collectSegment(ctx, a.archive.getEnd(), completeEnd)
	if err != nil || len(records) == 0 {
		return false, err
	}
	err = a.archive.appendSegment(records)
	for hasShrunk := true; hasShrunk && err == nil; {
		hasShrunk, err = a.archive.limitSize(maxArchiveSize, a.service.scheduler.WallTime().Add(-retention))
	}
	return true, err
}

// collectSegment returns the records of the first segment in [first, end) that has any.
func (a *Archiver) collectSegment(ctx context.Context, first, end uint64) (records []*protocol.AuditRecord, _ error) {
	for first < end {
		var page []*protocol.AuditRecord
		var isArchived bool
		err := a.service.database.ReadLocal(func(reader state.Reader) error {
			page, isArchived = a.service.scanUserPage(reader, first, end), first < archivedEnd.Get(reader)
			return nil
		})
		if err == nil && isArchived {
			var archived []*protocol.AuditRecord
			if archived, err = a.fetchPage(ctx, first); len(archived) > 0 {
				page = archived
			}
		}
		if err != nil || len(page) == 0 {
			return records, err
		}
		end = min(end, findSegmentEnd(page[0].Sequence))
		first = page[len(page)-1].Sequence + 1
		records = append(records, trimPage(page, end)...)
	}
	return records, nil
}

func (a *Archiver) serveArchive(
	_ context.Context, request *protocol.ReadAuditArchiveRequest,
) (*protocol.AuditArchivePage, error) {
	if err := a.loadArchive(); err != nil {
		return nil, err
	}
	return a.archive.readPage(request.FirstSequence)
}

// readArchives reads this replica's archive and then the other voters', until isSufficient accepts a page.
func (a *Archiver) readArchives(
	ctx context.Context, first uint64, isSufficient func(*protocol.AuditArchivePage) bool,
) (firstError error) {
	request := &protocol.ReadAuditArchiveRequest{FirstSequence: first}
	page, firstError := a.serveArchive(ctx, request)
	if firstError == nil && isSufficient(page) {
		return nil
	}
	for _, voter := range a.ListOtherVoters() {
		callContext, cancel := a.service.scheduler.WithTimeout(ctx, peerTimeout)
		page, err := protocol.ReadAuditArchive.Call(callContext, a.Caller, voter.Address, request)
		if cancel(); err == nil && isSufficient(page) {
			return nil
		}
		firstError = cmp.Or(firstError, err)
	}
	return firstError
}

// fetchPage returns the oldest archived records from first on. It returns none only if every voter lacks them, as after
// a restore to new directories.
func (a *Archiver) fetchPage(ctx context.Context, first uint64) (records []*protocol.AuditRecord, _ error) {
	err := a.readArchives(ctx, first, func(page *protocol.AuditArchivePage) bool {
		records = page.Records
		return len(records) > 0
	})
	if err != nil {
		return nil, errcode.Unavailable.Errorf("no replica serves the archived audit records from sequence=%d: %s",
			first, err.Error())
	}
	return records, nil
}

// releaseRecords lets the state drop the records that a majority has archived. It runs on the leader.
func (a *Archiver) releaseRecords(ctx context.Context) error {
	var releasedEnd, newest uint64
	readCounters := func(reader state.Reader) error {
		releasedEnd, newest = archivedEnd.Get(reader), lastSequence.Get(reader)
		return nil
	}
	if a.service.database.GetLocalLevel() < feature.Level3 {
		return nil
	}
	// findFirstOfNewest searches the state for the end of the previous era.
	if err := a.service.database.ReadLocal(readCounters); err != nil ||
		newest%block.RevisionStride < segmentLength-1 || findSegmentEnd(releasedEnd) > newest+1 {
		return err
	}
	var ends []uint64
	majority := (len(a.ListOtherVoters())+1)/2 + 1
	err := a.readArchives(ctx, math.MaxUint64, func(page *protocol.AuditArchivePage) bool {
		if page.EndSequence > releasedEnd {
			ends = append(ends, page.EndSequence)
		}
		return len(ends) == majority
	})
	if len(ends) < majority {
		return err
	}
	for end := min(slices.Min(ends), newest+1); releasedEnd < end && err == nil; {
		if _, err = trimCommand.Propose(ctx, a.service.database, &protocol.AuditSequenceList{ArchivedEnd: end}); err == nil {
			err = cmp.Or(a.service.database.ReadLocal(readCounters), sched.Sleep(ctx, a.service.scheduler, 0))
		}
	}
	return err
}

// advanceArchivedEnd moves archivedEnd toward end, and deletes the rows that it passes, at most one page.
func advanceArchivedEnd(tx *state.Tx, end uint64) {
	first := archivedEnd.Get(tx)
	page := scanPage(tx, userRecords, first, end)
	for _, record := range page {
		userRecords.Delete(tx, state.NewKey(record.Sequence))
	}
	if len(page) == pageRecordCount {
		end = page[len(page)-1].Sequence + 1
	}
	archivedEnd.Set(tx, max(first, end))
}
