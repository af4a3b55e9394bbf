package audit

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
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
	// Name is that of this replica.
	Name            string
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
	// laggingReplicas is nil unless this replica leads.
	laggingReplicas atomic.Pointer[[]string]
	// searchedEnd is a sequence below which neither the state nor a voter has a record to append.
	searchedEnd atomic.Uint64
	// isCopied is set once CheckArchiveCopied has passed.
	isCopied atomic.Bool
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
	if err != nil {
		return false, err
	} else if len(records) == 0 {
		a.searchedEnd.Store(completeEnd)
		return false, nil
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
		var releasedEnd uint64
		err := a.service.database.ReadLocal(func(reader state.Reader) error {
			page, releasedEnd = a.service.scanUserPage(reader, first, end), archivedEnd.Get(reader)
			return nil
		})
		if err == nil && first < releasedEnd {
			var archived []*protocol.AuditRecord
			if archived, err = a.fetchPage(ctx, first, releasedEnd, segmentLength); len(archived) > 0 {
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
	return a.archive.readPage(request)
}

// listVoters begins with nil, which stands for this replica.
func (a *Archiver) listVoters() []*protocol.CatalogReplica {
	return append([]*protocol.CatalogReplica{nil}, a.ListOtherVoters()...)
}

func (a *Archiver) readArchive(
	ctx context.Context, voter *protocol.CatalogReplica, request *protocol.ReadAuditArchiveRequest,
) (*protocol.AuditArchivePage, error) {
	if voter == nil {
		return a.serveArchive(ctx, request)
	}
	ctx, cancel := a.service.scheduler.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return protocol.ReadAuditArchive.Call(ctx, a.Caller, voter.Address, request)
}

// fetchPage returns up to maxCount of the oldest archived records from first on. It returns none only if there are
// none below end, or if every voter has lost them.
func (a *Archiver) fetchPage(ctx context.Context, first, end uint64, maxCount uint32) ([]*protocol.AuditRecord, error) {
	var firstError error
	for _, voter := range a.listVoters() {
		page, err := a.readArchive(ctx, voter, &protocol.ReadAuditArchiveRequest{FirstSequence: first, MaxCount: maxCount})
		if err == nil && (len(page.Records) > 0 || page.EndSequence >= end) {
			return page.Records, nil
		}
		firstError = cmp.Or(firstError, err)
	}
	if firstError != nil {
		return nil, errcode.Unavailable.Errorf("no replica serves the archived audit records from sequence=%d: %s",
			first, firstError.Error())
	}
	return nil, nil
}
