package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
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
	blockSize                       = 64 << 10
	userCount                       = 100
	maxFileCount, filesPerDirectory = 20_000, 1000
	// contentSize is the data at the start of each file, if the cluster hasBlocks.
	contentSize    = 512
	renderDuration = 5 * time.Second
	// maxClientOperations bounds the operations of one kind that a client has in flight, as `bench` does for 250 clients.
	maxClientOperations = 32
)

var errBacklog = errors.New("the operation was not started: its client has too many in flight")

// workload is the main job with small blocks, or its catalog's part with files of holes, like `bench catalog`.
type workload struct {
	*cluster
	// stopOperations cancels ctx. The operations in flight then count as failed.
	ctx            context.Context
	stopOperations func()
	operations     sync.WaitGroup
	users          []rpc.Peer
	clients        []*client
	// sizes has the acknowledged size of each file, and idleFiles the indexes of those that no publish is changing.
	sizes     []atomic.Int64
	idleFiles chan int
	pathCount atomic.Int64
	// pendingCount is the number of operations in flight.
	pendingCount atomic.Int64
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

// startWorkload creates the users and the files. The clients start together, and the load at a rate of 0, at the
// beginning of a second.
func startWorkload(c *cluster) *workload {
	fileCount := max(int(maxFileCount*c.rateFactor)/filesPerDirectory, 1) * filesPerDirectory
	ctx, cancel := context.WithCancel(c.ctx)
	w := &workload{
		cluster: c, ctx: ctx, sizes: make([]atomic.Int64, fileCount), idleFiles: make(chan int, fileCount),
		timeline: load.Timeline{}, errorCounts: map[string]int{},
	}
	w.stopOperations = func() {
		cancel()
		w.operations.Wait()
	}
	c.t.Cleanup(func() {
		w.stopOperations()
		w.closeClients()
	})
	w.addUsers()
	w.createFiles(w.dialClient(0))
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
	for index := 1; index < c.clientCount; index++ {
		w.dialClient(index)
	}
	w.loadFactor.Store(new(0.0))
	for index, kind := range operationKinds {
		w.operations.Go(func() { w.runOpenLoop(kind, rand.New(rand.NewPCG(1, uint64(index)))) })
	}
	return w
}

func (w *workload) addUsers() {
	for index := range userCount {
		user := rpc.Peer{Name: fmt.Sprint("user-", index), CredentialID: uint64(index + 1)}
		callCatalog(w.cluster, protocol.AddUser, &protocol.User{Name: user.Name, CredentialId: user.CredentialID})
		callCatalog(w.cluster, protocol.SetGrant,
			&protocol.SetGrantRequest{Name: user.Name, Grant: &protocol.Grant{Path: "/", Level: protocol.Grant_WRITE}})
		w.users = append(w.users, user)
	}
}

func (w *workload) dialClient(index int) *client {
	caller := w.network.newCaller(w.addHost(fmt.Sprint("client-", index)), w.users[index%userCount])
	dialed, err := cowstore.Dial(w.ctx, cowstore.Config{Catalogs: w.catalogAddresses},
		cowstore.WithRuntime(sched.System, workstationCaller{caller}))
	require.NoError(w.t, err)
	w.clients = append(w.clients, &client{Client: dialed})
	return w.clients[index]
}

// closeClients first disconnects them, because the release of 10,000 leases is no part of the test.
func (w *workload) closeClients() {
	for _, catalog := range w.catalogs {
		catalog.killProcess()
	}
	var closing sync.WaitGroup
	for _, closed := range w.clients {
		closing.Go(func() { _ = closed.Close() })
	}
	closing.Wait()
}

// createFiles commits few files at a time if they have blocks, so that those spread over the partitions.
func (w *workload) createFiles(creator *client) {
	batchLength := map[bool]int{false: filesPerDirectory, true: 10}[w.hasBlocks]
	for first := 0; first < len(w.sizes); first += batchLength {
		_, err := creator.Update(w.ctx, func(transaction *cowstore.Transaction) (err error) {
			for index := first; index < first+batchLength && err == nil; index++ {
				err = w.extendFile(transaction.Create(w.ctx, formatPath(index)))
			}
			return err
		})
		require.NoError(w.t, err)
	}
	for index := range w.sizes {
		w.idleFiles <- index
	}
}

// runOpenLoop starts Poisson arrivals on random clients. Those of one tick of the network start together.
func (w *workload) runOpenLoop(kind operationKind, random *rand.Rand) {
	popularity := rand.NewZipf(random, 1.1, 1, uint64(len(w.sizes)-1))
	inFlightCounts, ticksPerSecond := make([]atomic.Int32, len(w.clients)), float64(time.Second/tickInterval)
	for due := 0.0; sched.Sleep(w.ctx, sched.System, tickInterval) == nil; {
		for due += *w.loadFactor.Load() * w.getRate(kind) / ticksPerSecond; due > 0; due -= random.ExpFloat64() {
			clientIndex, popularIndex, start := random.IntN(len(w.clients)), int(popularity.Uint64()), time.Now()
			w.operations.Add(1)
			w.pendingCount.Add(1)
			sched.System.Go(func() {
				defer w.operations.Done()
				defer w.pendingCount.Add(-1)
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

func (w *workload) getRate(kind operationKind) float64 { return kind.rate * w.rateFactor }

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
	if !w.hasBlocks {
		return nil
	}
	content := make([]byte, contentSize)
	if _, err = reader.ReadAt(content, 0); err == nil && !bytes.Equal(content, buildContent(reader.Size())) {
		w.t.Errorf("read %s with size=%d, and content=%x", formatPath(index), reader.Size(), content)
	}
	return err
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
		if err := w.extendFile(transaction.Clone(w.ctx, formatPath(popularIndex), path)); err != nil || previousPath == nil {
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
		return w.extendFile(transaction.Edit(w.ctx, formatPath(index)))
	})
	if err == nil {
		w.sizes[index].Store(result.Files[0].Size)
	}
	return err
}

// buildContent returns the data of each version with the given size.
func buildContent(size int64) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, uint64(size)), contentSize/8)
}

func (w *workload) extendFile(output *cowstore.File, err error) error {
	if err != nil {
		return err
	}
	size := output.Size() + blockSize
	if w.hasBlocks {
		_, err = output.WriteAt(buildContent(size), 0)
	}
	return errors.Join(err, output.Truncate(size))
}
