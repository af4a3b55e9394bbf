package audit

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	trimPollInterval = 2 * time.Second
	// A trim scans the log, so it runs only after trimIntervalRecordCount new records.
	trimIntervalRecordCount = capacity / 4
)

// RunLeader deletes the archived records, and keeps the others near capacity, until ctx ends.
func (s *Service) RunLeader(ctx context.Context) {
	if s.archiver != nil {
		defer s.archiver.laggingReplicas.Store(nil)
	}
	nextTrimSequence := uint64(capacity)
	for sched.Sleep(ctx, s.scheduler, trimPollInterval) == nil {
		// A trim fails only if the log accepts no entry, which has its own alerts. The next poll repeats it.
		if s.archiver != nil {
			_ = s.archiver.releaseRecords(ctx)
		}
		_ = s.database.ReadLocal(func(reader state.Reader) error {
			if newest := lastSequence.Get(reader); newest > nextTrimSequence && s.trimLog(ctx, reader, capacity) == nil {
				nextTrimSequence = newest + trimIntervalRecordCount
			}
			return nil
		})
	}
}

// trimLog leaves at most keptCount of the records that reader sees. It deletes the oldest records of the users who
// have the most, so nobody can displace a user who has less than an equal share.
func (s *Service) trimLog(ctx context.Context, reader state.Reader, keptCount int) error {
	countByUser := map[string]int{}
	err := s.scanRecords(ctx, reader, func(record *protocol.AuditRecord) (isDeleted bool) {
		countByUser[record.User]++
		return false
	})
	share := computeShare(countByUser, keptCount)
	if err != nil || share == math.MaxInt {
		return err
	}
	return s.scanRecords(ctx, reader, func(record *protocol.AuditRecord) (isDeleted bool) {
		countByUser[record.User]--
		return countByUser[record.User] >= share
	})
}

// scanRecords visits the records, oldest first, and deletes those for which visit returns true.
func (s *Service) scanRecords(ctx context.Context, reader state.Reader, visit func(*protocol.AuditRecord) bool) error {
	for first := archivedEnd.Get(reader); ; {
		page, deleted := scanPage(reader, userRecords, first, math.MaxUint64), &protocol.AuditSequenceList{}
		// The wait ends a step of the leader's task, so a long scan does not count as stalled.
		if err := sched.Sleep(ctx, s.scheduler, 0); err != nil || len(page) == 0 {
			return err
		}
		for _, record := range page {
			if first = record.Sequence + 1; visit(record) {
				deleted.Sequences = append(deleted.Sequences, record.Sequence)
			}
		}
		if len(deleted.Sequences) > 0 {
			if _, err := trimCommand.Propose(ctx, s.database, deleted); err != nil {
				return err
			}
		}
	}
}

// computeShare returns the highest limit per user under which the counts sum to at most totalCount.
func computeShare(countByUser map[string]int, totalCount int) int {
	for index, count := range slices.Sorted(maps.Values(countByUser)) {
		if share := totalCount / (len(countByUser) - index); count > share {
			return share
		}
		totalCount -= count
	}
	return math.MaxInt
}

func applyTrim(tx *state.Tx, deleted *protocol.AuditSequenceList) (*protocol.Empty, error) {
	for _, sequence := range deleted.Sequences {
		userRecords.Delete(tx, state.NewKey(sequence))
	}
	if deleted.ArchivedEnd != 0 {
		advanceArchivedEnd(tx, deleted.ArchivedEnd)
	}
	return &protocol.Empty{}, nil
}
