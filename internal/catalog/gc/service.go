// Package gc is the catalog side of garbage collection.
//
// The cycle commands are part of the replicated state machine and alone decide what may be swept. The leader proposes
// them when they are due, and assigns shards to the workers that poll it. docs/internals/garbage-collection.md has an
// overview.
package gc

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// defaultMaxShardVersions patched clones fit in one worker's node cache.
	defaultMaxShardVersions = 25_000
	// maxScanCount leaves the leader's other cores to commits while every worker asks for its roots.
	maxScanCount = 2
	// skippedBatchSize bounds the families in one log entry.
	skippedBatchSize = 1000
)

// Options configure a Service.
type Options struct {
	Scheduler sched.Scheduler
	Database  *state.Database
	Logger    *slog.Logger
	// MaxShardVersions bounds the versions of a shard. 0 means 25,000.
	MaxShardVersions int
	// ConfirmInput returns nil once another replica has answered HashGCInput with the same hash.
	// It is nil without replication.
	ConfirmInput func(context.Context, *protocol.GCInput, *protocol.StateHash) error
	// MeasureSpace returns the stores' latest reports.
	MeasureSpace func(state.Reader) Space
	// PollInterval is the period of the workers' polls. 0 derives it from the settings.
	PollInterval time.Duration
}

// Service serves the collector's RPCs on a catalog replica.
type Service struct {
	options Options
	wakeup  sched.Signal
	// registry is replaced at the start of each leadership term.
	registry atomic.Pointer[registry]
	// earliestBeginTime is the scheduler time before which no periodic cycle begins.
	earliestBeginTime atomic.Int64
	// scans bounds the pages of roots that are being read, and planPacer the sweep plans that are being sent.
	scans     *sched.Semaphore
	planPacer planPacer
}

// NewService returns a Service. The state machine must have RegisterCommands applied.
func NewService(options Options) *Service {
	options.MaxShardVersions = cmp.Or(options.MaxShardVersions, defaultMaxShardVersions)
	service := &Service{
		options: options, wakeup: sched.NewSignal(), scans: sched.NewSemaphore(options.Scheduler, maxScanCount),
	}
	service.registry.Store(newRegistry())
	return service
}

// RegisterHandlers adds the collector's catalog methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.GetGCStatus, s.handleGetStatus)
	rpc.Handle(mux, protocol.ConfigureGC, s.handleConfigure)
	rpc.Handle(mux, protocol.RunGC, s.handleRun)
	rpc.Handle(mux, protocol.PollGC, s.handlePoll)
	rpc.Handle(mux, protocol.ScanShard, s.handleScanShard)
	rpc.Handle(mux, protocol.GetSweepPlan, s.handleGetSweepPlan)
	rpc.Handle(mux, protocol.HashGCInput, s.handleHashInput)
	rpc.Handle(mux, protocol.RecordVerification, s.handleRecordVerification)
}

func (s *Service) handleGetStatus(ctx context.Context, _ *protocol.Empty) (*protocol.GCStatus, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.GCStatus, error) {
		return s.buildClientStatus(reader), nil
	})
}

// buildClientStatus omits the results for which commands wait, until every reachable worker has had time to poll.
func (s *Service) buildClientStatus(reader state.Reader) *protocol.GCStatus {
	status := s.GetStatus(reader)
	if !s.registry.Load().isComplete.Load() {
		status.SweptCycle, status.DryRun = 0, nil
	}
	return status
}

func (s *Service) handleConfigure(
	ctx context.Context, request *protocol.ConfigureGCRequest,
) (status *protocol.GCStatus, err error) {
	if _, err := configureCommand.Propose(ctx, s.options.Database, request); err != nil {
		return nil, err
	}
	s.wakeup.Notify()
	// A linearizable read could fail with a code that tells the client that nothing has changed.
	err = s.options.Database.ReadLocal(func(reader state.Reader) error {
		status = s.buildClientStatus(reader)
		return nil
	})
	if err != nil {
		return nil, errcode.OutcomeUnknown.Errorf("read the status after the change: %s", err.Error())
	}
	return status, nil
}

func (s *Service) handleRun(ctx context.Context, request *protocol.RunGCRequest) (*protocol.RunGCResponse, error) {
	control, err := requestCycleCommand.Propose(ctx, s.options.Database, request)
	if err != nil {
		return nil, err
	}
	s.wakeup.Notify()
	return &protocol.RunGCResponse{Cycle: control.RequestedCycle}, nil
}

func (s *Service) handlePoll(ctx context.Context, request *protocol.PollGCRequest) (*protocol.PollGCResponse, error) {
	request.Outcome = s.registry.Load().reviewOutcome(request)
	if outcome := request.Outcome; outcome != nil && outcome.Failure == "" {
		// Conflict means that another attempt finished the shard first.
		if err := s.recordOutcome(ctx, request.Shard, outcome.Skipped); err != nil && !errors.Is(err, errcode.Conflict) {
			return nil, err
		}
	}
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.PollGCResponse, error) {
		return s.answerPoll(reader, request)
	})
}

func (s *Service) recordOutcome(ctx context.Context, shard *protocol.ShardID, skipped []*protocol.SkippedFamily) error {
	for {
		batch := skipped[:min(len(skipped), skippedBatchSize)]
		skipped = skipped[len(batch):]
		command := &gcpb.RecordShard{Shard: shard, Skipped: batch, Finished: len(skipped) == 0}
		if _, err := recordShardCommand.Propose(ctx, s.options.Database, command); err != nil || command.Finished {
			return err
		}
	}
}

func (s *Service) answerPoll(reader state.Reader, request *protocol.PollGCRequest) (*protocol.PollGCResponse, error) {
	workers, control := s.registry.Load(), getControl(reader)
	hasFailed := request.Outcome.GetFailure() != ""
	if hasFailed {
		// This withdraws a shard that another attempt has finished, whose failure is not the worker's.
		s.assignShards(reader)
	}
	workers.recordPoll(request, control, s.options.Scheduler.Now())
	if request.Outcome != nil {
		defer s.wakeup.Notify()
		if !hasFailed { // After a failure, the worker's next attempt waits for its next poll.
			s.assignShards(reader)
		}
	}
	directive := s.buildDirective(reader, control)
	workers.completeDirective(request.Address, directive)
	if cycle := getMarkingCycle(reader, control); request.InterruptedCycle == nil && cycle.GetFinishedShardCount() > 0 {
		directive = proto.CloneOf(directive)
		directive.InterruptedCycle = cycle.Id.Number
	}
	return directive, nil
}

// buildDirective returns the answer to the poll of a worker without a shard.
func (s *Service) buildDirective(reader state.Reader, control *gcpb.Control) *protocol.PollGCResponse {
	return &protocol.PollGCResponse{
		PollInterval:  int64(s.getPollInterval(reader)),
		MarkRate:      control.MarkRate,
		Paused:        control.Paused,
		ReleasedCycle: control.ReleasedCycle,
		DryRunCycle:   control.DryRunCycle,
	}
}

// getPollInterval derives the period of the workers' polls, and thereby every timeout of the collector.
func (s *Service) getPollInterval(reader state.Reader) time.Duration {
	if s.options.PollInterval != 0 {
		return s.options.PollInterval
	}
	settings := namespace.GetSettings(reader)
	return max(min(settings.CycleInterval/4, 2*settings.EpochInterval, 10*time.Second), 50*time.Millisecond)
}
