package audit

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxArchiveLag is the number of records that an archive may lack without an alert.
const maxArchiveLag = 64 * segmentLength

// releaseRecords lets the state drop the records that a majority has archived. It runs on the leader.
func (a *Archiver) releaseRecords(ctx context.Context) error {
	var releasedEnd, newest uint64
	readCounters := func(reader state.Reader) error {
		releasedEnd, newest = archivedEnd.Get(reader), lastSequence.Get(reader)
		return nil
	}
	// A new era releases nothing at first, so that the default listing needs no archive.
	err := a.service.database.ReadLocal(readCounters)
	if err != nil || a.service.database.GetLocalLevel() < feature.Level3 || newest%block.RevisionStride < segmentLength-1 {
		return err
	}
	end := min(a.findMajorityEnd(ctx, newest), newest+1)
	for releasedEnd < end && err == nil {
		if _, err = trimCommand.Propose(ctx, a.service.database, &protocol.AuditSequenceList{ArchivedEnd: end}); err == nil {
			err = cmp.Or(a.service.database.ReadLocal(readCounters), sched.Sleep(ctx, a.service.scheduler, 0))
		}
	}
	return err
}

// pollVoters returns listVoters, and for each a page without records, or nil if it does not answer.
func (a *Archiver) pollVoters(ctx context.Context) ([]*protocol.CatalogReplica, []*protocol.AuditArchivePage) {
	voters := a.listVoters()
	pages, reads := make([]*protocol.AuditArchivePage, len(voters)), sched.NewGroup(a.service.scheduler, 0)
	for index, voter := range voters {
		reads.Go(func() error {
			pages[index], _ = a.readArchive(ctx, voter, &protocol.ReadAuditArchiveRequest{FirstSequence: math.MaxUint64})
			return nil
		})
	}
	_ = reads.Wait() // A replica that does not answer has an alert of its own.
	return voters, pages
}

// findMajorityEnd returns the sequence that a majority of the archives has reached. It updates laggingReplicas.
func (a *Archiver) findMajorityEnd(ctx context.Context, newest uint64) uint64 {
	voters, pages := a.pollVoters(ctx)
	var ends []uint64
	var lagging []string
	for index, page := range pages {
		ends = append(ends, page.GetEndSequence())
		if page != nil && newest%block.RevisionStride > maxArchiveLag && page.EndSequence+maxArchiveLag < newest {
			lagging = append(lagging, a.getName(voters[index]))
		}
	}
	a.laggingReplicas.Store(&lagging)
	slices.Sort(ends)
	return ends[(len(ends)-1)/2]
}

// ReportStatus adds an alert while a replica's archive is incomplete.
func (s *Service) ReportStatus(status *protocol.ClusterStatus) {
	if s.archiver == nil {
		return
	}
	if lagging := s.archiver.laggingReplicas.Load(); lagging != nil && len(*lagging) > 0 {
		status.Alerts = append(status.Alerts, &protocol.Alert{
			Name:    "audit_archive_incomplete",
			Message: fmt.Sprintf("the audit archive lacks over %d records on %s", maxArchiveLag, strings.Join(*lagging, ", ")),
			Remedy:  "remove no other catalog replica until it has copied them; if that does not end, read its log",
		})
	}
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
