package verification

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/surveyclient"
)

const (
	// Each of up to maxServerCount servers has one batch, for which it asks 64 disks at a time.
	maxServerCount = 128
	// pendingCountPerServer bounds the batches from the oldest unfinished one on, which a new leader repeats.
	pendingCountPerServer = 8
	// progressInterval is the least time between two log entries, and retryDelay that between two attempts.
	progressInterval, retryDelay = time.Second, 5 * time.Second
)

// RunLeader continues the running verification until ctx ends.
func (s *Service) RunLeader(ctx context.Context) {
	defer s.failure.Store(nil)
	// Only the first wait counts as the leader's task, so that neither idleness nor a long batch is reported as a stall.
	sched.RunAll(ctx, s.options.Scheduler,
		func(ctx context.Context) { s.options.Scheduler.Wait(ctx, nil, sched.NoTimeout) }, s.runPasses)
}

func (s *Service) runPasses(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for ctx.Err() == nil {
		timeout := sched.NoTimeout
		current, err := s.readVerification(ctx)
		if err == nil && current.State == protocol.Verification_RUNNING {
			timeout, err = 0, s.runPass(ctx, current)
		}
		if s.failure.Store(nil); err != nil && errcode.Classify(err) != errcode.Conflict {
			s.failure.Store(new(err.Error()))
			timeout = retryDelay
		}
		s.options.Scheduler.Wait(ctx, s.changed, timeout)
	}
}

// batch is one call of protocol.SurveyVersions.
type batch struct {
	versionCount int
	// end is the position after its versions.
	end *protocol.VersionKey
	// response and err are set before isFinished.
	response   *protocol.SurveyVersionsResponse
	err        error
	isFinished atomic.Bool
}

// pass is one attempt at the rest of a pass.
type pass struct {
	*Service
	// progress is ahead of the row, which was logged at recordTime, unless isRecorded.
	progress   *protocol.Verification
	isRecorded bool
	recordTime time.Duration
	// pending is in order of position.
	pending       []*batch
	batchFinished sched.Signal
}

func (s *Service) runPass(ctx context.Context, current *protocol.Verification) error {
	scheduler := s.options.Scheduler
	// A new leader would otherwise choose among the first servers that it hears from.
	if err := s.options.WaitForServers(ctx); err != nil {
		return err
	}
	pool := surveyclient.NewPool(scheduler, s.options.Caller, s.options.ListNodes(), maxServerCount)
	calls := sched.NewGroup(scheduler, 0)
	defer func() { _ = calls.Wait() }() // Each batch has its own error.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := &pass{
		Service: s, progress: current, isRecorded: true, recordTime: scheduler.Now(), batchFinished: sched.NewSignal(),
	}
	batcher := pool.NewBatcher(func(versions []*protocol.VersionRoot) error {
		last := versions[len(versions)-1]
		next := &batch{
			versionCount: len(versions), end: &protocol.VersionKey{Family: last.Root.Family, Version: last.Version + 1},
		}
		p.pending = append(p.pending, next)
		calls.Go(func() error {
			request := &protocol.SurveyVersionsRequest{Versions: versions, Depth: current.Depth}
			next.response, next.err = surveyclient.Call(ctx, pool, protocol.SurveyVersions, request)
			next.isFinished.Store(true)
			p.batchFinished.Notify()
			return nil
		})
		return p.collectBatches(ctx, pool.CountServers()-1)
	})
	for from, hasMore := current.Position, true; hasMore; hasMore = from != nil {
		page, err := state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.VersionRootPage, error) {
			return namespace.ListVersionRoots(reader, &protocol.ListVersionRootsRequest{From: from})
		})
		if err = cmp.Or(err, batcher.AddVersions(page.GetVersions())); err != nil {
			return err
		}
		from = page.Next
	}
	if err := batcher.Flush(); err != nil {
		return err
	}
	if err := p.collectBatches(ctx, 0); err != nil {
		return err
	}
	return p.finishPass(ctx)
}

// collectBatches adds the results of the oldest batches to the progress, until at most maxRunningCount are running and
// pendingCountPerServer times as many remain.
func (p *pass) collectBatches(ctx context.Context, maxRunningCount int) error {
	for {
		for ; len(p.pending) > 0 && p.pending[0].isFinished.Load(); p.pending = p.pending[1:] {
			if err := p.addResult(p.pending[0]); err != nil {
				return err
			}
		}
		if err := cmp.Or(ctx.Err(), p.recordProgress(ctx)); err != nil {
			return err
		}
		runningCount := 0
		for _, sent := range p.pending {
			if !sent.isFinished.Load() {
				runningCount++
			}
		}
		if runningCount <= maxRunningCount && len(p.pending) <= pendingCountPerServer*maxRunningCount {
			return nil
		}
		p.options.Scheduler.Wait(ctx, p.batchFinished, progressInterval)
	}
}

// addResult ignores a damaged version that has been purged since it was listed, because its blocks may have been freed.
func (p *pass) addResult(finished *batch) error {
	if finished.err != nil {
		return finished.err
	}
	p.failure.Store(nil)
	p.progress.Position, p.isRecorded = finished.end, false
	p.progress.VersionCount += int64(finished.versionCount)
	p.progress.BlockCount += finished.response.BlockCount
	p.progress.DegradedBlockCount += finished.response.DegradedBlockCount
	return p.options.Database.ReadLocal(func(reader state.Reader) error {
		for _, damaged := range finished.response.Damaged {
			if namespace.GetVersionRoot(reader, damaged.Version) != nil {
				p.progress.DamagedVersionCount++
			}
		}
		return nil
	})
}

// recordProgress logs the progress if that is due. It returns errReplaced once the operator has changed the row.
func (p *pass) recordProgress(ctx context.Context) error {
	if now := p.options.Scheduler.Now(); !p.isRecorded && now-p.recordTime >= progressInterval {
		p.recordTime, p.isRecorded = now, true
		return p.proposeNext(ctx, p.progress)
	}
	return p.options.Database.ReadLocal(func(reader state.Reader) error {
		if verificationTable.Get(reader, verificationKey).GetSequence() != p.progress.Sequence {
			return errReplaced
		}
		return nil
	})
}

func (p *pass) finishPass(ctx context.Context) error {
	next := p.progress
	if next.Depth != protocol.CheckDepth_CHECK_DEPTH_INDEX {
		next.State = protocol.Verification_FINISHED
		return p.proposeNext(ctx, next)
	}
	if err := p.options.RecordIndexPass(ctx); err != nil {
		return err
	}
	return p.proposeNext(ctx, &protocol.Verification{
		Sequence: next.Sequence, State: next.State, Era: next.Era, Depth: next.FinalDepth, FinalDepth: next.FinalDepth,
		TotalVersionCount: next.VersionCount, IndexDamagedVersionCount: next.DamagedVersionCount,
		StartTime: next.StartTime, PassStartTime: p.options.Scheduler.WallTime().UnixNano(),
	})
}
