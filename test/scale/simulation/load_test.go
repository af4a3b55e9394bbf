package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	blockSize                    = 64 << 10
	userCount                    = 100
	fileCount, filesPerDirectory = 20_000, 1000
	renderDuration               = 5 * time.Second
	// maxClientOperations bounds the operations of one kind that a client has in flight, as `bench` does for 250 clients.
	maxClientOperations = 32
)

var errBacklog = errors.New("the operation was not started: its client has too many in flight")

// workload is the catalog's part of the main job, like `bench catalog`: its files are holes.
type workload struct {
	*cluster
	// stopOperations cancels ctx. The operations in flight then count as failed.
	ctx            context.Context
	stopOperations func()
	operations     sync.WaitGroup
	clients        []*client
	// sizes has the acknowledged size of each file, and idleFiles the indexes of those that no publish is changing.
	sizes     [fileCount]atomic.Int64
	idleFiles chan int
	pathCount atomic.Int64
	// loadFactor multiplies the target's rates.
	loadFactor atomic.Pointer[float64]

	mutex       sync.Mutex
	timeline    load.Timeline
	errorCounts map[string]int
	// openReaders are those of the current closeInterval.
	openReaders []*cowstore.Reader
}

type client struct {
	*cowstore.Client
	// output is the last name that the client has published, or nil.
	output atomic.Pointer[string]
}

// workstationCaller makes a client follow the membership. It has no saved list of proxies, as at its first start.
type workstationCaller struct{ *caller }

func (workstationCaller) LoadProxies() []*protocol.Proxy { return nil }

// operationKind is an open loop at the target's rate, with the limit for the 99th percentile.
type operationKind struct {
	name         string
	rate         float64
	latencyLimit time.Duration
	run          func(w *workload, selected *client, popularIndex int) error
}

var operationKinds = []operationKind{
	{"publish", 6000, 500 * time.Millisecond, (*workload).publishVersion},
	{"read", 40_000, 100 * time.Millisecond, (*workload).openFile},
}

func formatPath(index int) string { return fmt.Sprintf("/shot-%d/%d", index/filesPerDirectory, index) }

// startWorkload creates the users, the clients and the files, and starts the load at a rate of 0.
func startWorkload(c *cluster) *workload {
	ctx, cancel := context.WithCancel(c.ctx)
	w := &workload{
		cluster: c, ctx: ctx, idleFiles: make(chan int, fileCount), timeline: load.Timeline{}, errorCounts: map[string]int{},
	}
	w.stopOperations = func() {
		cancel()
		w.operations.Wait()
	}
	c.t.Cleanup(func() {
		w.stopOperations()
		w.closeClients()
	})
	w.dialClients()
	w.createFiles()
	w.loadFactor.Store(new(0.0))
	for index, kind := range operationKinds {
		w.operations.Go(func() { w.runOpenLoop(kind, rand.New(rand.NewPCG(1, uint64(index)))) })
	}
	return w
}

func (w *workload) dialClients() {
	var users []rpc.Peer
	for index := range userCount {
		user := rpc.Peer{Name: fmt.Sprint("user-", index), CredentialID: uint64(index + 1)}
		callCatalog(w.cluster, protocol.AddUser, &protocol.User{Name: user.Name, CredentialId: user.CredentialID})
		callCatalog(w.cluster, protocol.SetGrant,
			&protocol.SetGrantRequest{Name: user.Name, Grant: &protocol.Grant{Path: "/", Level: protocol.Grant_WRITE}})
		users = append(users, user)
	}
	for index := range *clientCount {
		caller := w.network.newCaller(w.addHost(fmt.Sprint("client-", index)), users[index%userCount])
		dialed, err := cowstore.Dial(w.ctx, cowstore.Config{Catalogs: w.catalogAddresses},
			cowstore.WithRuntime(sched.System, workstationCaller{caller}))
		require.NoError(w.t, err)
		w.clients = append(w.clients, &client{Client: dialed})
	}
}

// closeClients first disconnects them, because the release of 10,000 leases is no part of the test.
func (w *workload) closeClients() {
	for _, catalog := range w.catalogs {
		catalog.kill()
	}
	var closing sync.WaitGroup
	for _, closed := range w.clients {
		closing.Go(func() { _ = closed.Close() })
	}
	closing.Wait()
}

func (w *workload) createFiles() {
	for first := 0; first < fileCount; first += filesPerDirectory {
		_, err := w.clients[0].Update(w.ctx, func(transaction *cowstore.Transaction) (err error) {
			for index := first; index < first+filesPerDirectory && err == nil; index++ {
				_, err = transaction.Create(w.ctx, formatPath(index))
			}
			return err
		})
		require.NoError(w.t, err)
	}
	for index := range fileCount {
		w.idleFiles <- index
	}
}

// runOpenLoop starts Poisson arrivals on random clients. Those of one tick of the network start together.
func (w *workload) runOpenLoop(kind operationKind, random *rand.Rand) {
	popularity, inFlightCounts := rand.NewZipf(random, 1.1, 1, fileCount-1), make([]atomic.Int32, len(w.clients))
	for due := 0.0; sched.Sleep(w.ctx, sched.System, tickInterval) == nil; {
		for due += *w.loadFactor.Load() * kind.rate * tickInterval.Seconds(); due > 0; due -= random.ExpFloat64() {
			clientIndex, popularIndex, start := random.IntN(len(w.clients)), int(popularity.Uint64()), time.Now()
			w.operations.Go(func() {
				err := errBacklog
				if inFlightCounts[clientIndex].Add(1) <= maxClientOperations {
					err = kind.run(w, w.clients[clientIndex], popularIndex)
				}
				inFlightCounts[clientIndex].Add(-1)
				w.recordOperation(kind, start, err)
			})
		}
	}
}

func (w *workload) recordOperation(kind operationKind, start time.Time, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timeline.AddOperation(load.LoggedOperation{
		End: time.Now(), Kind: kind.name, Latency: time.Since(start), HasSucceeded: err == nil,
	})
	if err != nil {
		w.errorCounts[fmt.Sprintf("%s: %.160s", kind.name, digitsPattern.ReplaceAllString(err.Error(), "N"))]++
	}
}

// openFile keeps a popular file open, and so pinned, for the duration of a render.
func (w *workload) openFile(selected *client, index int) error {
	acknowledgedSize := w.sizes[index].Load()
	reader, err := selected.Open(w.ctx, formatPath(index))
	if err != nil {
		return err
	}
	w.closeLater(reader)
	if reader.Size() < acknowledgedSize {
		w.t.Errorf("opened %s with size=%d, expected size>=%d", formatPath(index), reader.Size(), acknowledgedSize)
	}
	return nil
}

// closeLater shares one timer among the readers of a closeInterval. A bubble's time per step grows with its timers.
func (w *workload) closeLater(reader *cowstore.Reader) {
	const closeInterval = 10 * time.Millisecond
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.openReaders = append(w.openReaders, reader); len(w.openReaders) > 1 {
		return
	}
	w.operations.Go(func() {
		time.Sleep(closeInterval)
		w.mutex.Lock()
		readers := w.openReaders
		w.openReaders = nil
		w.mutex.Unlock()
		_ = sched.Sleep(w.ctx, sched.System, renderDuration) // It fails only at the end of the test.
		for _, opened := range readers {
			_ = opened.Close()
		}
	})
}

// publishVersion alternates between a change in place and a changed clone under a new name.
func (w *workload) publishVersion(selected *client, popularIndex int) error {
	number := w.pathCount.Add(1)
	if number%2 == 0 {
		select {
		case index := <-w.idleFiles:
			defer func() { w.idleFiles <- index }()
			return w.publishInPlace(selected, index)
		default:
		}
	}
	path, previousPath := fmt.Sprint("/output/", number), selected.output.Swap(nil)
	_, err := selected.Update(w.ctx, func(transaction *cowstore.Transaction) error {
		if err := extendFile(transaction.Clone(w.ctx, formatPath(popularIndex), path)); err != nil || previousPath == nil {
			return err
		}
		return transaction.Remove(*previousPath)
	})
	if err == nil {
		selected.output.Store(&path)
	}
	return err
}

func (w *workload) publishInPlace(selected *client, index int) error {
	result, err := selected.Update(w.ctx, func(transaction *cowstore.Transaction) error {
		return extendFile(transaction.Edit(w.ctx, formatPath(index)))
	})
	if err == nil {
		w.sizes[index].Store(result.Files[0].Size)
	}
	return err
}

func extendFile(output *cowstore.File, err error) error {
	if err != nil {
		return err
	}
	return output.Truncate(output.Size() + blockSize)
}
