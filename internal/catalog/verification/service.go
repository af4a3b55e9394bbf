// Package verification checks every version in the background. The leader hands batches of roots to block servers, and
// logs how far they have come, so that any later leader continues. It does nothing unless an operator has started it.
package verification

import (
	"cmp"
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var (
	verificationTable = state.NewTable[protocol.Verification](109)
	verificationKey   = state.NewKey(0)
	replaceCommand    = state.NewCommand[protocol.Verification, protocol.Empty](107, "ReplaceVerification")
)

// Options are the dependencies of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Database  *state.Database
	Caller    rpc.Caller
	// ListNodes returns the nodes as the status does.
	ListNodes func() []*protocol.NodeStatus
	// WaitForServers is that of placement.Service.
	WaitForServers func(context.Context) error
	// GetEra returns a number that each restore of the catalog raises.
	GetEra func(state.Reader) uint64
	// RecordIndexPass is called once the tree nodes and the indexes of every version have been checked.
	RecordIndexPass func(context.Context) error
}

// Service is the verification service of one catalog replica.
type Service struct {
	options Options
	// changed wakes the leader's task.
	changed sched.Signal
	// failure is that of the latest attempt, or nil.
	failure atomic.Pointer[string]
}

// RegisterCommands adds the package's command to machine.
func RegisterCommands(machine *state.Machine) { replaceCommand.Register(machine, applyReplace) }

// NewService returns a Service.
func NewService(options Options) *Service {
	return &Service{options: options, changed: sched.NewSignal()}
}

// RegisterHandlers adds the service's methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.ConfigureVerification, s.configureVerification)
	rpc.Handle(mux, protocol.GetVerification, func(
		ctx context.Context, _ *protocol.Empty,
	) (*protocol.Verification, error) {
		current, err := s.readVerification(ctx)
		if failure := s.failure.Load(); err == nil && failure != nil && current.State == protocol.Verification_RUNNING {
			current.Failure = *failure
		}
		return current, err
	})
}

var errReplaced = errcode.Conflict.Errorf("the verification has been changed meanwhile")

func applyReplace(tx *state.Tx, next *protocol.Verification) (*protocol.Empty, error) {
	if next.Sequence != verificationTable.Get(tx, verificationKey).GetSequence()+1 {
		return nil, errReplaced
	}
	verificationTable.Put(tx, verificationKey, next)
	return &protocol.Empty{}, nil
}

// readVerification returns a copy of the row. That of an earlier era counts as absent.
func (s *Service) readVerification(ctx context.Context) (*protocol.Verification, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.Verification, error) {
		row, era := cmp.Or(verificationTable.Get(reader, verificationKey), &protocol.Verification{}), s.options.GetEra(reader)
		if row.Era != era {
			row = &protocol.Verification{Sequence: row.Sequence, Era: era}
		}
		return proto.CloneOf(row), nil
	})
}

// proposeNext replaces the row from which next was derived.
func (s *Service) proposeNext(ctx context.Context, next *protocol.Verification) error {
	next.Sequence, next.UpdateTime = next.Sequence+1, s.options.Scheduler.WallTime().UnixNano()
	_, err := replaceCommand.Propose(ctx, s.options.Database, next)
	return err
}

func (s *Service) configureVerification(
	ctx context.Context, request *protocol.ConfigureVerificationRequest,
) (*protocol.Verification, error) {
	if err := s.options.Database.RequireLevel(ctx, feature.Level3, "`cowstore verify --start`"); err != nil {
		return nil, err
	}
	for {
		next, err := s.readVerification(ctx)
		switch isRunning := next.GetState() == protocol.Verification_RUNNING; {
		case err != nil:
			return nil, err
		case request.IsCanceled && isRunning:
			next.State = protocol.Verification_CANCELED
		case request.IsCanceled, isRunning && request.FinalDepth <= next.FinalDepth:
			return next, nil
		case isRunning:
			return nil, errcode.Conflict.Errorf("a verification of one copy is running: end it with `cowstore verify --cancel`")
		default:
			now := s.options.Scheduler.WallTime().UnixNano()
			next = &protocol.Verification{
				Sequence: next.Sequence, Era: next.Era, State: protocol.Verification_RUNNING, StartTime: now, PassStartTime: now,
				FinalDepth: max(request.FinalDepth, protocol.CheckDepth_CHECK_DEPTH_ONE_COPY),
			}
		}
		if err = s.proposeNext(ctx, next); errcode.Classify(err) != errcode.Conflict {
			s.changed.Notify()
			return next, err
		}
	}
}
