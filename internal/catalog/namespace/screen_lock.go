package namespace

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// No commit takes long to read entries with at most maxCheapAttributeCount attributes.
const maxCheapAttributeCount = 256

// addAttributeNames reports whether the commits since the last one that overlapped no other have set few names. If so,
// they cannot have made an entry much more costly.
func (s *Service) addAttributeNames(request *protocol.CommitRequest) bool {
	for _, operation := range request.Operations {
		for _, attribute := range operation.Attributes.GetSetExtendedAttributes() {
			if !s.options.Database.AddSharedKey(attribute.Name, maxCheapAttributeCount) {
				return false
			}
		}
	}
	return true
}

// lockForScreening keeps other commits from putting costly entries under a large commit between its screening and its
// application. Commits overlap freely unless there are such entries, and always from feature level 3 on, where applying
// a commit bounds its reads.
func (s *Service) lockForScreening(ctx context.Context, request *protocol.CommitRequest) (unlock func(), err error) {
	if s.options.Database.GetLocalLevel() >= feature.Level3 {
		return func() {}, nil
	}
	if unlock, err = s.options.Database.LockProposals(ctx, s.options.Scheduler, false); err != nil {
		return nil, err
	}
	isLarge := len(request.Operations) > maxUnscreenedOperationCount
	if s.addAttributeNames(request) && (!isLarge || !s.options.Database.MayHaveCostlyRows()) {
		return unlock, nil
	}
	unlock()
	if unlock, err = s.options.Database.LockProposals(ctx, s.options.Scheduler, true); err != nil {
		return nil, err
	}
	// A new leader may not have applied its predecessor's commits yet.
	if err = s.options.Database.Read(ctx, func(state.Reader) error { return nil }); err != nil {
		unlock()
	}
	return unlock, err
}

// searchCostlyRows reads every entry, to let commits overlap if none is costly.
func (s *Service) searchCostlyRows(ctx context.Context) error {
	if s.options.Database.GetLocalLevel() >= feature.Level3 {
		return nil
	}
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
