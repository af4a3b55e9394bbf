// Package blockserver serves clients' puts and gets from a set of stores, and assembles the repair and garbage
// collection services on them. Like package catalogserver, it runs both in a process and in the simulation.
package blockserver

import (
	"context"
	"log/slog"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/worker"
	"github.com/timbrel-animation/cowstore/internal/blockserver/relay"
	"github.com/timbrel-animation/cowstore/internal/blockserver/repair"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/blockserver/survey"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// Options are the inputs of a Server.
type Options struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	// Caller and Catalog have a server's identity.
	Caller   rpc.Caller
	Catalog  *catalogclient.Client
	TokenKey auth.LeaseTokenKey
	// Stores are the initial content of Server.Stores.
	Stores []*store.Store

	Name, Address, Machine, Rack string

	// ObserveStoreFailure and ReplaceStoreID are those of repair.Options.
	ObserveStoreFailure func()
	ReplaceStoreID      func(block.StoreID)
	// RelayCacheSize is relay.Options.CacheSize.
	RelayCacheSize int64
	// ListRelays, if not nil, replaces the peers that heartbeats report.
	ListRelays func() []string
	// MaxBufferedKeys and MaxChunkSize override the defaults of marking if nonzero.
	MaxBufferedKeys, MaxChunkSize int
}

// Server holds the services of one block server.
type Server struct {
	Stores    *storeset.Set
	Repair    *repair.Service
	Collector *worker.Worker
	Relay     *relay.Service
	Survey    *survey.Service

	scheduler sched.Scheduler
	tokenKey  auth.LeaseTokenKey

	caller       rpc.Caller
	address      string
	reservations *reservationTable
}

// New creates the services.
func New(options Options) *Server {
	server := &Server{scheduler: options.Scheduler, tokenKey: options.TokenKey, Stores: new(storeset.Set)}
	server.caller, server.address = options.Caller, options.Address
	server.reservations = &reservationTable{
		scheduler: options.Scheduler, entries: map[uint64]*reservation{}, lastExpiryTime: options.Scheduler.Now(),
	}
	for _, localStore := range options.Stores {
		server.Stores.Put(storeset.NewEntry(localStore))
	}
	server.Repair = repair.NewService(repair.Options{
		Scheduler: options.Scheduler,
		Logger:    options.Logger,
		Caller:    options.Caller,
		Catalog:   options.Catalog,
		Stores:    server.Stores,
		Name:      options.Name,
		Address:   options.Address,
		Machine:   options.Machine,
		Rack:      options.Rack,

		ObserveStoreFailure: options.ObserveStoreFailure,
		ReplaceStoreID:      options.ReplaceStoreID,
		ObserveCollectorAnswer: func(isCurrent bool, deadline time.Duration) {
			server.Collector.ObserveKeepaliveAnswer(isCurrent, deadline)
		},
	})
	server.Collector = worker.New(worker.Options{
		Scheduler:       options.Scheduler,
		Logger:          options.Logger,
		Caller:          options.Caller,
		Catalog:         options.Catalog,
		Stores:          server.Stores,
		Address:         options.Address,
		ListSweptRows:   server.Repair.ListSweptRows,
		MaxBufferedKeys: options.MaxBufferedKeys,
		MaxChunkSize:    options.MaxChunkSize,
	})
	server.Survey = survey.NewService(survey.Options{
		Scheduler: options.Scheduler, Caller: options.Caller, Catalog: options.Catalog, Stores: server.Stores,
		GetLevel: server.GetLevel, RequestRepair: server.Repair.RequestRepair,
	})
	if options.ListRelays == nil {
		options.ListRelays = server.Repair.ListRelays
	}
	server.Relay = relay.NewService(relay.Options{
		Scheduler:  options.Scheduler,
		Caller:     options.Caller,
		Address:    options.Address,
		TicketKey:  options.TokenKey,
		CacheSize:  options.RelayCacheSize,
		ListRelays: options.ListRelays,
		ReadStored: server.readWholeBlock,
	})
	return server
}

// RegisterHandlers adds every method of a block server.
func (s *Server) RegisterHandlers(mux *rpc.Mux) {
	rpc.HandleWithPayload(mux, protocol.PutBlocks, s.putBlocks)
	rpc.Handle(mux, protocol.ReservePut, s.reservePut)
	rpc.Handle(mux, protocol.ReleasePut, s.releasePut)
	rpc.HandleWithPayload(mux, protocol.ForwardPayload, s.acceptForwardedPayload)
	rpc.HandleWithPayload(mux, protocol.GetBlock, s.getBlock)
	mux.AllowInline(protocol.GetBlock.Descriptor)
	rpc.Handle(mux, protocol.CheckBlock, s.checkBlock)
	rpc.Handle(mux, protocol.DeriveRanges, s.deriveRanges)
	rpc.Handle(mux, protocol.ComputeSignatures, s.computeSignatures)
	rpc.Handle(mux, protocol.GetSeenRevision, s.getSeenRevision)
	s.Repair.RegisterHandlers(mux)
	s.Collector.RegisterHandlers(mux)
	s.Relay.RegisterHandlers(mux)
	s.Survey.RegisterHandlers(mux)
}

// GetLevel returns the highest feature level that a store has recorded.
func (s *Server) GetLevel() (level feature.Level) {
	for _, localStore := range s.Stores.ListOpenStores() {
		level = max(level, localStore.GetLevel())
	}
	return level
}

func (s *Server) getSeenRevision(context.Context, *protocol.Empty) (*protocol.Revision, error) {
	seen := &protocol.Revision{}
	for _, localStore := range s.Stores.ListOpenStores() {
		seen.Revision = max(seen.Revision, localStore.GetRevision())
	}
	return seen, nil
}

// Run sends heartbeats, repairs, marks and sweeps until ctx ends.
func (s *Server) Run(ctx context.Context) {
	sched.RunAll(ctx, s.scheduler, s.Repair.Run, s.Collector.Run, s.Relay.Run)
}
