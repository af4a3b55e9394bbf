package blockio_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

var meanServiceTimes = map[*rpc.Descriptor]time.Duration{
	protocol.PutBlocks.Descriptor: 2 * time.Millisecond,
	protocol.GetBlock.Descriptor:  500 * time.Microsecond,
}

// loadModel runs clients against servers whose disks are FIFO queues with exponential service times.
type loadModel struct {
	*harness
	clients []*blockio.Client
	uploads []*blockio.Upload

	mutex     sync.Mutex
	random    *rand.Rand
	busyUntil map[string]time.Time
	// slowDiskAddress is a server whose disk adds 300 ms to each request, while it answers pings at once.
	slowDiskAddress string
}

func newLoadModel(h *harness, clientCount int) *loadModel {
	m := &loadModel{harness: h, random: rand.New(rand.NewPCG(1, 2)), busyUntil: map[string]time.Time{}}
	for i := range clientCount {
		client := h.newClient(blockio.Options{Caller: m})
		m.clients = append(m.clients, client)
		m.uploads = append(m.uploads, blocklayer.NewUpload(client, block.TransactionID(i+2)))
	}
	return m
}

func (m *loadModel) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if mean, usesDisk := meanServiceTimes[method]; usesDisk {
		m.mutex.Lock()
		delay := max(0, time.Until(m.busyUntil[address])) + time.Duration(m.random.ExpFloat64()*float64(mean))
		m.busyUntil[address] = time.Now().Add(delay)
		if address == m.slowDiskAddress {
			delay += 300 * time.Millisecond
		}
		m.mutex.Unlock()
		sched.System.Wait(ctx, nil, delay)
	}
	return m.harness.Call(ctx, address, method, body, payload)
}

// measureLatency has each client put and get a block iterationCount times, and returns the 99th percentiles.
func (m *loadModel) measureLatency(iterationCount int, interval time.Duration) (putP99, getP99 time.Duration) {
	sampleCount := len(m.clients) * iterationCount
	puts, gets := make([]time.Duration, sampleCount), make([]time.Duration, sampleCount)
	group := sched.NewGroup(sched.System, 0)
	for i, client := range m.clients {
		group.Go(func() error {
			for sample := i; sample < sampleCount; sample += len(m.clients) {
				time.Sleep(interval)
				start := time.Now()
				pointer, err := putBlock(m.uploads[i], "content")
				puts[sample] = time.Since(start)
				if err == nil {
					err = getBlock(client, pointer)
				}
				if err != nil {
					return err
				}
				gets[sample] = time.Since(start) - puts[sample]
			}
			return nil
		})
	}
	require.NoError(m.t, group.Wait())
	slices.Sort(puts)
	slices.Sort(gets)
	return puts[sampleCount*99/100], gets[sampleCount*99/100]
}

func TestOneFaultyServerAtMostDoublesTailLatency(t *testing.T) {
	for _, name := range []string{"killed", "paused", "slow", "slow disk"} {
		test := func(t *testing.T, h *harness) {
			model := newLoadModel(h, 16)
			healthyPut, healthyGet := model.measureLatency(300, 20*time.Millisecond)
			h.Servers[0].SetFault(serverFaults[name])
			if name == "slow disk" {
				model.mutex.Lock()
				model.slowDiskAddress = h.Servers[0].Address
				model.mutex.Unlock()
			}
			put, get := model.measureLatency(800, 20*time.Millisecond)
			t.Logf("%s: put p99 from %s to %s, get p99 from %s to %s", name, healthyPut, put, healthyGet, get)
			require.Less(t, put, 2*healthyPut, name)
			require.Less(t, get, 2*healthyGet, name)
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnCluster(t, 6, test)
		})
	}
}

func TestSaturatedClusterSeesFewDuplicateRequests(t *testing.T) {
	runOnCluster(t, 6, func(t *testing.T, h *harness) {
		const clientCount, iterationCount = 128, 100
		model := newLoadModel(h, clientCount)
		start := time.Now()
		put, _ := model.measureLatency(iterationCount, 0)
		var rewriteCount, hedgeCount int
		for _, client := range model.clients {
			rewriteCount += int(client.Statistics().RewriteCount)
			hedgeCount += int(client.Statistics().HedgeCount)
		}
		t.Logf("%d rewrites and %d hedges in %s, put p99 %s", rewriteCount, hedgeCount, time.Since(start), put)
		require.Less(t, rewriteCount, clientCount*iterationCount/100)
		require.Less(t, hedgeCount, clientCount*iterationCount/10)
	})
}
