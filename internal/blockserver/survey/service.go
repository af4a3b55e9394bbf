// Package survey walks trees on a block server for an operator's questions: which ranges of some versions are
// unreadable, and which versions use a sample of the stored blocks. It does nothing between requests.
package survey

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// maxConcurrentWalks bounds the memory of the walks, of which each takes up to about 100 MiB.
const maxConcurrentWalks = 4

// Options are the dependencies of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Caller    rpc.Caller
	Catalog   *catalogclient.Client
	Stores    *storeset.Set
	GetLevel  func() feature.Level
	// RequestRepair is that of repair.Service.
	RequestRepair func(block.StoreID, block.PartitionID)
}

// Service is the survey service of one block server.
type Service struct {
	options     Options
	routes      *routeCache
	walkPermits *sched.Semaphore
}

// NewService returns a Service.
func NewService(options Options) *Service {
	return &Service{
		options: options, walkPermits: sched.NewSemaphore(options.Scheduler, maxConcurrentWalks),
		routes: &routeCache{
			scheduler: options.Scheduler, catalog: options.Catalog, permit: sched.NewSemaphore(options.Scheduler, 1),
		},
	}
}

// RegisterHandlers adds the service's methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.SurveyVersions, s.surveyVersions)
	rpc.HandleWithPayload(mux, protocol.InspectBlocks, s.inspectBlocks)
	rpc.Handle(mux, protocol.SampleBlocks, s.sampleBlocks)
	rpc.Handle(mux, protocol.AttributeBlocks, s.attributeBlocks)
}

// beginWalk fails below level 3, at which a peer of an earlier release would seem to have lost its blocks.
func (s *Service) beginWalk(ctx context.Context) (end func(), err error) {
	if err := s.options.GetLevel().Require(feature.Level3, "a check on the block servers"); err != nil {
		return nil, err
	}
	return s.walkPermits.Release, s.walkPermits.Acquire(ctx)
}
