package blockio_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

const (
	family    block.FamilyID = 7
	roundTrip                = 200 * time.Microsecond
)

var ctx = context.Background()

// harness is an in-memory cluster on a virtual clock. As an rpc.Caller it counts and delays requests.
type harness struct {
	*blocklayer.Cluster
	t      *testing.T
	client *blockio.Client
	upload *blockio.Upload

	mutex      sync.Mutex
	callCounts map[*rpc.Descriptor]int
	// declineCount counts the gets that a server with a busy disk has answered with its delay instead of the block.
	declineCount atomic.Int64
}

func runOnCluster(t *testing.T, serverCount int, test func(*testing.T, *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := &harness{Cluster: blocklayer.Start(t, serverCount), t: t, callCounts: map[*rpc.Descriptor]int{}}
		h.client = h.newClient(blockio.Options{})
		h.upload = blocklayer.NewUpload(h.client, 1)
		test(t, h)
	})
}

func (h *harness) newClient(options blockio.Options) *blockio.Client {
	if options.Caller == nil {
		options.Caller = h
	}
	client := h.NewClient(options)
	h.t.Cleanup(client.Close)
	return client
}

func (h *harness) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	h.mutex.Lock()
	h.callCounts[method]++
	h.mutex.Unlock()
	if err := sched.Sleep(ctx, sched.System, roundTrip); err != nil {
		return rpc.Message{}, err
	}
	message, err := h.Cluster.Call(ctx, address, method, body, payload)
	if method == protocol.GetBlock.Descriptor && err == nil {
		var response protocol.GetBlockResponse
		blocklayer.PanicOnError(proto.Unmarshal(message.Body, &response))
		if response.DelayMicroseconds > 0 {
			h.declineCount.Add(1)
		}
	}
	return message, err
}

func (h *harness) countCalls(method *rpc.Descriptor) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.callCounts[method]
}

func putBlock(upload *blockio.Upload, content string) (pointer block.Pointer, err error) {
	err = upload.Put(ctx, family, func(batch *blockio.Batch) error {
		pointer = batch.Add(blockio.NewBlock([]byte(content)))
		return nil
	})
	return pointer, err
}

func (h *harness) putBlocks(count int) []block.Pointer {
	pointers := make([]block.Pointer, count)
	for i := range pointers {
		var err error
		pointers[i], err = putBlock(h.upload, fmt.Sprint("content ", i))
		require.NoError(h.t, err)
	}
	return pointers
}

// getBlock also checks the content against the pointer's digest, which the client does not use.
func getBlock(client *blockio.Client, pointer block.Pointer) error {
	load := client.StartLoad(family, pointer)
	defer load.Release()
	content, err := load.Wait(ctx)
	if err == nil && block.ComputeDigest(content) != pointer.Digest {
		return fmt.Errorf("block %s has wrong content %q", pointer.ID, content)
	}
	return err
}

func (h *harness) listMembers(pointer block.Pointer) []*blocklayer.Server {
	return h.ListMembers(pointer.ID.Partition)
}

func setFault(fault blocklayer.Fault, servers ...*blocklayer.Server) {
	for _, server := range servers {
		server.SetFault(fault)
	}
}

var serverFaults = map[string]blocklayer.Fault{
	"killed":     {Err: errcode.Unreachable},
	"paused":     {Paused: true},
	"slow":       {Delay: 500 * time.Millisecond},
	"full":       {Err: errcode.NoSpace},
	"overloaded": {Err: errcode.Overloaded},
	"starting":   {Err: errcode.Unavailable},
	"corrupt":    {Corrupt: true},
}

// runWithEachFault runs test on a new cluster of six servers for each of serverFaults.
func runWithEachFault(t *testing.T, test func(*testing.T, *harness, blocklayer.Fault)) {
	for name, fault := range serverFaults {
		t.Run(name, func(t *testing.T) { runOnCluster(t, 6, func(t *testing.T, h *harness) { test(t, h, fault) }) })
	}
}
