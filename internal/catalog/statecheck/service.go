// Package statecheck detects a catalog replica whose state differs from the others', through a defect or through damage
// that no checksum covers.
//
// The leader logs a command at which every replica saves a checkpoint, then asks each for the hash of one range of its
// checkpoint. Successive comparisons cover the whole state. Hashing runs outside the apply loop, so it delays no
// commit. A replica that the majority contradicts is told to replace its state.
package statecheck

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

// The values of protocol.NodeStatus.StateCheck.
const (
	// Match means that the replica agreed with a majority in the last comparison.
	Match = "match"
	// Divergent means that it disagreed with a majority, and has not agreed since.
	Divergent = "divergent"
	// Disputed means that it disagreed with another replica, and no majority agreed with either.
	Disputed = "disputed"
	// Unknown means that the replica, or a majority, did not take part.
	Unknown = "unknown"
)

const defaultRangeSize = 64 << 20

var (
	// cursorTable holds the range of the last comparison, at which a new leader continues.
	cursorTable       = state.NewTable[protocol.StateRange](162)
	cursorKey         = state.NewKey(0)
	checkpointCommand = state.NewCommand[protocol.StateRange, protocol.StateRange](162, "SaveCheckpoint")
)

// RegisterCommands adds the checkpoint command to machine.
func RegisterCommands(machine *state.Machine) {
	checkpointCommand.Register(machine, func(tx *state.Tx, compared *protocol.StateRange) (*protocol.StateRange, error) {
		compared.Index = tx.Revision()
		cursorTable.Put(tx, cursorKey, compared)
		machine.SaveCheckpoint(tx)
		return compared, nil
	})
}

// Options are the dependencies of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	Machine   *state.Machine
	Database  *state.Database
	Caller    rpc.Caller
	// Name is this replica's.
	Name string
	// ReportReplicas adds the catalog replicas to a status.
	ReportReplicas func(*protocol.ClusterStatus)
	// ListOtherVoters is that of consensus.Replica. It is nil without replication.
	ListOtherVoters func() []*protocol.CatalogReplica
	// IsLearner is that of consensus.Replica. It may be nil.
	IsLearner   func(name string) bool
	GetSettings func(state.Reader) settings.Settings
	// HasQuarantinedState reports whether this replica keeps a divergent state that it has replaced. It may be nil.
	HasQuarantinedState func() bool
	// RangeSize is the number of bytes in one comparison, and must be equal on all replicas. 0 selects 64 MiB.
	RangeSize int
	// Interval overrides the default pause between comparisons if nonzero.
	Interval time.Duration
}

// Statistics counts what this process has done as the leader.
type Statistics struct {
	// PassCount counts the times that the comparisons reached the end of the state.
	PassCount uint64
}

// Service is the state check of one catalog replica.
type Service struct {
	options Options
	// results maps replica names to their results in this term. It is replaced and never modified.
	results                   atomic.Pointer[map[string]replicaResult]
	passCount, selectionCount atomic.Uint64
	// hashedIndex is that of the last checkpoint that this process hashed.
	hashedIndex atomic.Uint64
	diverged    sched.Signal
	isOutvoted  atomic.Bool
	coverage    copyCoverage
}

type replicaResult struct {
	stateCheck          string
	hasQuarantinedState bool
}

// NewService returns a Service. The state machine must have RegisterCommands applied.
func NewService(options Options) *Service {
	options.RangeSize = cmp.Or(options.RangeSize, defaultRangeSize)
	if options.ListOtherVoters == nil {
		options.ListOtherVoters = func() []*protocol.CatalogReplica { return nil }
	}
	return &Service{options: options, diverged: options.Machine.Damage()}
}

// RegisterHandlers adds the methods that the leader calls to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.HashState, s.hashState)
	rpc.Handle(mux, protocol.ReportDivergence, s.handleDivergence)
	rpc.Handle(mux, protocol.ReportAgreement, s.handleAgreement)
}

// Statistics returns the service's counters.
func (s *Service) Statistics() Statistics { return Statistics{PassCount: s.passCount.Load()} }

func (s *Service) hashState(_ context.Context, compared *protocol.StateRange) (*protocol.StateHash, error) {
	checkpoint := s.options.Machine.TakeCheckpoint(compared.Index)
	if checkpoint == nil {
		return nil, errcode.Unavailable.Errorf("this replica has no checkpoint at index=%d", compared.Index)
	}
	defer checkpoint.Close()
	digest, nextKey := checkpoint.HashRange(compared.StartKey, s.options.RangeSize)
	s.hashedIndex.Store(compared.Index)
	hasQuarantinedState := s.options.HasQuarantinedState != nil && s.options.HasQuarantinedState()
	return &protocol.StateHash{
		Digest: digest, NextKey: nextKey, HasQuarantinedState: hasQuarantinedState,
		IsUnconfirmedCopy: s.options.Machine.GetCopyIndex() != 0,
	}, nil
}

func (s *Service) listReplicas() []*protocol.NodeStatus {
	var status protocol.ClusterStatus
	s.options.ReportReplicas(&status)
	return status.Nodes
}

func (s *Service) getReplicaResult(name string) replicaResult {
	if results := s.results.Load(); results != nil {
		return (*results)[name]
	}
	return replicaResult{}
}

func (s *Service) getResult(name string) string {
	return cmp.Or(s.getReplicaResult(name).stateCheck, Unknown)
}

func isMismatch(result string) bool { return result == Divergent || result == Disputed }

// ReportStatus adds each catalog replica's result to status, and an alert for each present or repaired mismatch.
func (s *Service) ReportStatus(status *protocol.ClusterStatus) {
	for _, replica := range status.Nodes {
		if replica.Role != "catalog" {
			continue
		}
		if s.getReplicaResult(replica.Name).hasQuarantinedState {
			status.Alerts = append(status.Alerts, &protocol.Alert{
				Name:    "catalog_state_replaced",
				Message: fmt.Sprintf("catalog replica %s has replaced a state that differed from the majority's", replica.Name),
				Remedy: "check that machine's memory and disk, run `cowstore verify`, and delete `divergent` in the " +
					"replica's data directory",
			})
		}
		replica.StateCheck = s.getResult(replica.Name)
		if !isMismatch(replica.StateCheck) {
			continue
		}
		alert := &protocol.Alert{
			Name:    "catalog_state_mismatch",
			Message: fmt.Sprintf("the state of catalog replica %s differs from the majority's", replica.Name),
			Remedy: fmt.Sprintf(
				"%s replaces its state by itself; if this alert lasts, stop it, move its data directory away, and start it",
				replica.Name),
		}
		if replica.StateCheck == Disputed {
			alert.Message = fmt.Sprintf("the state of catalog replica %s differs from another's, and neither has a majority",
				replica.Name)
			alert.Remedy = "run `cowstore gc pause`, and start every catalog replica so that a majority can decide; " +
				"if this alert lasts, choose a state as \"State checks\" in docs/operations/backup.md describes"
		}
		status.Healthy, status.Alerts = false, append(status.Alerts, alert)
	}
}
