package blocklayer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskmodel"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// StoreDirectory is the directory of each store on its disk.
const StoreDirectory = "store"

// Fault describes how a Server misbehaves. The zero value is a healthy server.
type Fault struct {
	// Err fails every request.
	Err error
	// Delay precedes every response.
	Delay time.Duration
	// Paused holds requests until they are cancelled or the fault is replaced.
	Paused bool
	// Corrupt flips a bit of every block that is sent to a client.
	Corrupt bool
}

// Server is a block server with one store. It panics if a client gives one ID to two contents (R1).
type Server struct {
	Address string
	Replica *protocol.Replica
	Disk    *storetest.Disk
	// HardDisk wraps Disk while the store is open, with Options.HasHardDisks.
	HardDisk *diskmodel.Disk
	// Capacity is store.Options.Capacity.
	Capacity int64
	// Store is nil after Crash, and Services while the server is stopped.
	Store    *store.Store
	Services *blockserver.Server

	cluster  *Cluster
	random   rand.Source
	stopTask func()
	// rebuildMutex excludes requests while a replica is rebuilt.
	rebuildMutex sync.RWMutex

	mutex sync.Mutex
	fault Fault
	// faultReplaced is closed by the next SetFault.
	faultReplaced chan struct{}
}

// AddServer returns a stopped server on disk.
func (c *Cluster) AddServer(disk *storetest.Disk, capacity int64) *Server {
	server := &Server{
		Address: fmt.Sprint("server-", len(c.Servers)), Disk: disk, Capacity: capacity, cluster: c,
		random: rand.NewPCG(uint64(len(c.Servers)+1), 0), stopTask: func() {}, faultReplaced: make(chan struct{}),
	}
	c.Servers = append(c.Servers, server)
	return server
}

// Start runs new services on the server's store, which follows extraStores in their list.
func (s *Server) Start(extraStores ...*store.Store) {
	s.openStore()
	c := s.cluster
	caller := c.NewCaller(rpc.Peer{Name: s.Address, Role: rpc.RoleServer})
	options := blockserver.Options{
		Scheduler: c.Scheduler, Logger: c.Logger.With("server", s.Address), Caller: caller,
		Catalog: c.NewCatalogClient(caller, cmp.Or(c.options.CatalogTimeout, 30*time.Second)), TokenKey: TokenKey,
		Stores: append(extraStores, s.Store), Name: s.Address, Address: s.Address,
	}
	services, mux := c.options.NewServer(options), new(rpc.Mux)
	s.Services = services
	services.RegisterHandlers(mux)
	mux.Wrap(s.injectFaults)
	c.Network.Attach(s.Address, mux)
	if c.options.RunServer != nil {
		s.stopTask = StartTask(func(ctx context.Context) { c.options.RunServer(ctx, services) })
	}
}

// Stop ends the services and makes the server unreachable. The store stays open.
func (s *Server) Stop() {
	s.cluster.Network.Detach(s.Address)
	s.stopTask()
	s.Services = nil
}

// Restart reopens the store, which gives it a new boot ID.
func (s *Server) Restart() {
	s.Stop()
	s.closeStore()
	s.Start()
}

// Crash simulates a power loss: the disk keeps only what was synced.
func (s *Server) Crash() {
	s.Stop()
	s.Disk = s.Disk.Crash(nil)
	s.closeStore()
}

func (s *Server) openStore() {
	if s.Store != nil {
		return
	}
	var fileSystem vfs.FS = s.Disk
	directory := StoreDirectory
	if parent := s.cluster.options.Directory; parent != "" {
		fileSystem, directory = vfs.Default, filepath.Join(parent, s.Address)
	}
	if s.cluster.options.HasHardDisks {
		s.HardDisk = diskmodel.New(fileSystem)
		fileSystem = s.HardDisk
	}
	var err error
	s.Store, err = store.Open(store.Options{
		FS: fileSystem, Directory: directory, ClusterID: "test", Capacity: s.Capacity, Random: s.random,
		Scheduler: s.cluster.Scheduler,
	})
	PanicOnError(err)
	s.Replica = &protocol.Replica{Store: uint64(s.Store.ID()), Address: s.Address}
}

func (s *Server) closeStore() {
	if s.Store != nil {
		if s.HardDisk != nil {
			s.HardDisk.StopDelays()
		}
		_ = s.Store.Close() // It fails for a store that a test has taken offline.
		s.Store = nil
	}
}

// SetFault replaces the server's fault.
func (s *Server) SetFault(fault Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.faultReplaced)
	s.fault, s.faultReplaced = fault, make(chan struct{})
}

func (s *Server) injectFaults(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		s.mutex.Lock()
		fault, replaced := s.fault, s.faultReplaced
		s.mutex.Unlock()
		if fault.Paused {
			sched.System.Wait(ctx, replaced, sched.NoTimeout)
		}
		if fault.Delay > 0 {
			sched.System.Wait(ctx, nil, fault.Delay)
		}
		if err := cmp.Or(ctx.Err(), fault.Err); err != nil {
			return rpc.Message{}, err
		}
		s.rebuildMutex.RLock()
		defer s.rebuildMutex.RUnlock()
		response, err := next(ctx, body, payload)
		if method == protocol.PutBlocks.Descriptor && errors.Is(err, errcode.Conflict) {
			panic(err)
		}
		// A copy for each response on a modelled link would take too much memory.
		_, isOnLink := rpc.GetResponder(ctx)
		if method == protocol.GetBlock.Descriptor && response.Payload != nil && !isOnLink {
			// As over a socket, the client does not get the store's buffer, which is larger than the block.
			content := bytes.Clone(response.Payload.Bytes)
			response.Payload.Release()
			response.Payload = buffer.Wrap(content)
			if fault.Corrupt {
				content[0] ^= 1
			}
		}
		return response, err
	}
}
