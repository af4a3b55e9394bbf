package namespace

import (
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// allocationCacheSize is the memory for allocationReports, in bytes.
const allocationCacheSize = 32 << 20

// allocationReport says that a client which had seen epoch had allocated no ID of its lease from next on.
type allocationReport struct {
	epoch uint64
	next  block.TransactionID
}

// allocationReports has the latest report of each lease that this replica has renewed. A report stays true, so neither
// its age nor a change of leader invalidates it.
type allocationReports struct {
	mutex   sync.Mutex
	byLease *lru.Cache[block.LeaseID, allocationReport]
}

func newAllocationReports() *allocationReports {
	return &allocationReports{byLease: lru.New[block.LeaseID, allocationReport](allocationCacheSize, nil)}
}

// addReport ignores a report whose next is not an ID of owner, such as the 0 of an earlier release.
func (a *allocationReports) addReport(owner block.LeaseID, report allocationReport) {
	if report.next.Lease() == owner {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.byLease.Add(owner, report, 0)
	}
}

func (a *allocationReports) getReport(owner block.LeaseID) (allocationReport, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.byLease.Get(owner)
}

func (s *Service) getUnusedTransactions(ctx context.Context, _ *protocol.Empty) (*protocol.UnusedTransactions, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.UnusedTransactions, error) {
		response := &protocol.UnusedTransactions{CurrentEpoch: GetEpoch(reader), ReportEpoch: GetEpoch(reader)}
		var ranges []frontier.Range
		for id := range ScanLeaseUsers(reader) {
			if report, hasReport := s.allocations.getReport(id); hasReport {
				_, end := id.Transactions()
				ranges = append(ranges, frontier.Range{First: report.next, End: end})
				response.ReportEpoch = min(response.ReportEpoch, report.epoch)
			}
		}
		response.Transactions = frontier.NewSet(ranges...).Encode()
		return response, nil
	})
}
