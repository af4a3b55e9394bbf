package locks

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxLevel1NameCount bounds the memory of level1Names. The least recently used name loses its locks.
const maxLevel1NameCount = 1 << 15

// level1RecoveryTimeout is how long a new leader awaits the reports, which clients send every 2 s.
const level1RecoveryTimeout = 3 * time.Second

// level1Names has the locks on names below feature level 2, at which none can be logged. A lock lasts for
// level1ReportTimeout after its request or its last report, and a new leader knows it only from the next report.
type level1Names struct {
	mutex sync.Mutex
	// holders is indexed by the name's identity, and then by lease.
	holders *simplelru.LRU[uint64, map[uint64]level1Entry]
	// unreported has the leases of earlier leaders, which are awaited until reportDeadline. It is nil on a follower.
	unreported     map[uint64]struct{}
	reportDeadline time.Duration
}

// level1Entry stays after a release, so that an earlier request or report cannot restore the lock.
type level1Entry struct {
	set       *protocol.LockSet
	sequence  uint64
	expiresAt time.Duration
}

func newLevel1Names() *level1Names {
	holders, _ := simplelru.NewLRU[uint64, map[uint64]level1Entry](maxLevel1NameCount, nil) // The size is not 0.
	return &level1Names{holders: holders}
}

// awaitLevel1Reports is called when a leadership begins.
func (s *Service) awaitLevel1Reports() {
	unreported := map[uint64]struct{}{}
	// The requests meet the same error.
	_ = s.database.ReadLocal(func(reader state.Reader) error {
		if state.GetLevel(reader) < feature.Level2 {
			for _, lease := range namespace.ListLevel1Leases(reader) {
				unreported[lease] = struct{}{}
			}
		}
		return nil
	})
	n := s.level1Names.Load()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.unreported, n.reportDeadline = unreported, s.scheduler.Now()+level1RecoveryTimeout
}

func (n *level1Names) recordReport(lease uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.unreported, lease)
}

// checkReports fails while a lease other than requester may still report a name that an earlier leader has granted.
func (n *level1Names) checkReports(requester uint64, now time.Duration) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.unreported == nil {
		return errNoTerm
	}
	if now >= n.reportDeadline {
		clear(n.unreported)
	}
	if _, isAwaited := n.unreported[requester]; len(n.unreported) > 1 || len(n.unreported) == 1 && !isAwaited {
		return errcode.Unavailable.Errorf("%d leases have yet to report their names", len(n.unreported))
	}
	return nil
}

// setLevel1Name is SetLocks for a name below feature level 2.
func (s *Service) setLevel1Name(
	ctx context.Context, request *protocol.SetLocksRequest,
) (*protocol.SetLocksResponse, error) {
	set, response := request.Set, &protocol.SetLocksResponse{}
	err := s.database.Read(ctx, func(reader state.Reader) error {
		if err := checkLease(ctx, reader, set.Lease); err != nil {
			return err
		}
		path, _, denial := findFile(ctx, reader, set)
		if denial != nil && len(set.Ranges) > 0 {
			return denial
		}
		names := s.level1Names.Load()
		if err := names.checkReports(set.Lease, s.scheduler.Now()); err != nil && hasExclusiveRange(set.Ranges) {
			return err
		}
		conflict := names.storeSet(reader, set, request.Sequence, s.scheduler.Now())
		if conflict != nil {
			response.Status, response.Conflict = protocol.SetLocksResponse_BLOCKED, describeLock(reader, path, conflict)
		}
		return nil
	})
	if err != nil || response.Conflict != nil || len(set.Ranges) == 0 {
		return response, err
	}
	// The previous holder's commit may have followed the first read.
	return response, s.database.ReadLocal(func(reader state.Reader) (err error) {
		response.Name, err = lookUpName(ctx, reader, set)
		return err
	})
}

// reportLevel1Names extends or restores the locks on names in a report below feature level 2.
func (s *Service) reportLevel1Names(ctx context.Context, request *protocol.ReportLocksRequest) {
	names := s.level1Names.Load()
	// The report fails in any case.
	_ = s.database.ReadLocal(func(reader state.Reader) error {
		for _, set := range request.Sets {
			if lockrange.GetName(set) == "" || checkLease(ctx, reader, set.Lease) != nil {
				continue
			}
			if _, err := lookUpName(ctx, reader, set); err == nil {
				// The report includes the effects of the requests below OldestSequence.
				names.storeSet(reader, set, request.OldestSequence-1, s.scheduler.Now())
			}
		}
		if checkLease(ctx, reader, request.Lease) == nil {
			names.recordReport(request.Lease)
		}
		return nil
	})
}

// storeSet returns another lease's lock if that prevents set. A set with an outdated sequence only extends the entry.
func (n *level1Names) storeSet(
	reader state.Reader, set *protocol.LockSet, sequence uint64, now time.Duration,
) *protocol.LockInfo {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	holders, isKnown := n.holders.Get(set.Identity)
	if !isKnown {
		holders = map[uint64]level1Entry{}
		n.holders.Add(set.Identity, holders)
	}
	maps.DeleteFunc(holders, func(lease uint64, e level1Entry) bool {
		return e.expiresAt <= now || namespace.GetLiveLease(reader, lease) == nil
	})
	if stored := holders[set.Lease]; stored.sequence > sequence {
		set, sequence = stored.set, stored.sequence
	} else if hasExclusiveRange(set.Ranges) && !hasExclusiveRange(stored.set.GetRanges()) {
		for _, lease := range slices.Sorted(maps.Keys(holders)) {
			if held := holders[lease].set.Ranges; lease != set.Lease && len(held) > 0 {
				return &protocol.LockInfo{Lease: lease, Range: held[0]}
			}
		}
	}
	holders[set.Lease] = level1Entry{set, sequence, now + level1ReportTimeout}
	return nil
}
