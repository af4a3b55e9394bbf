package namespace

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// No commit takes long to read entries with at most maxCheapAttributeCount attributes.
const maxCheapAttributeCount = 256

// attributeNames has the names that commits have set since the last one that overlapped no other. While they are few,
// overlapping commits cannot make an entry much more costly.
type attributeNames struct {
	mutex sync.Mutex
	names map[string]bool
}

// addNames reports whether the names are still few.
func (a *attributeNames) addNames(request *protocol.CommitRequest) bool {
	for _, operation := range request.Operations {
		for _, attribute := range operation.Attributes.GetSetExtendedAttributes() {
			if !a.addName(attribute.Name) {
				return false
			}
		}
	}
	return true
}

func (a *attributeNames) addName(name string) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.names == nil {
		a.names = map[string]bool{}
	}
	if len(a.names) < maxCheapAttributeCount {
		a.names[name] = true
	}
	return a.names[name]
}

// lockForScreening keeps other commits from putting costly entries under a large commit between its screening and its
// application. Commits overlap freely unless there are such entries.
func (s *Service) lockForScreening(ctx context.Context, request *protocol.CommitRequest) (unlock func(), err error) {
	if unlock, err = s.options.Database.LockProposals(ctx, s.options.Scheduler, false); err != nil {
		return nil, err
	}
	isLarge := len(request.Operations) > maxUnmeteredOperationCount
	if s.addedAttributes.addNames(request) && (!isLarge || !s.options.Database.MayHaveCostlyRows()) {
		return unlock, nil
	}
	unlock()
	if unlock, err = s.options.Database.LockProposals(ctx, s.options.Scheduler, true); err != nil {
		return nil, err
	}
	s.addedAttributes.names = nil // No other commit holds the lock.
	// A new leader may not have applied its predecessor's commits yet.
	if err = s.options.Database.Read(ctx, func(state.Reader) error { return nil }); err != nil {
		unlock()
	}
	return unlock, err
}

// searchCostlyRows reads every entry, to let commits overlap if none is costly.
func (s *Service) searchCostlyRows(ctx context.Context) error {
	// The pauses are no steps of the leader task whose context ctx is.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// They leave most of a core, and of the disk, to requests.
	const rowsPerPause, pause = 4096, 10 * time.Millisecond
	return s.options.Database.SearchCostlyRows(func(reader state.Reader) (isFound bool, err error) {
		rowCount := 0
		endsSearch := func(file *protocol.FileInfo) bool {
			if rowCount++; rowCount%rowsPerPause == 0 {
				err = sched.Sleep(ctx, s.options.Scheduler, pause)
			}
			return err != nil || len(file.GetExtendedAttributes()) > maxCheapAttributeCount
		}
		for _, file := range entries.Scan(reader, nil, nil) {
			if endsSearch(file) {
				return true, err
			}
		}
		for _, row := range trash.Scan(reader, nil, nil) {
			if endsSearch(row.File) {
				return true, err
			}
		}
		return false, nil
	})
}
