package blocks

import (
	"bytes"
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/client/diskcache"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

const (
	proxyAddress, userName = "proxy", "artist"
	roundTrip              = time.Millisecond

	family block.FamilyID = 7
	// A file of fileSize has three levels of nodes.
	blockSize, fanout = 4 << 10, 4
	fileSize          = 40 * blockSize
)

// harness is an in-memory cluster with one proxy, on a virtual clock.
type harness struct {
	*blocklayer.Cluster
	t       *testing.T
	service *Service
	// content is that of the file at root.
	content []byte
	root    *protocol.Root

	mutex sync.Mutex
	// calls has "SOURCE METHOD" for each call, except those to the catalog and the probes of the proxy.
	calls            []string
	transactionCount block.TransactionID
	// alterResponse, if set, changes the responses to the user.
	alterResponse func(method *rpc.Descriptor, response *rpc.Message)
}

func runWithProxy(t *testing.T, test func(*testing.T, *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := &harness{Cluster: blocklayer.Start(t, 6), t: t, content: make([]byte, fileSize)}
		h.SetInterceptor(h.recordCall)
		// The catalog clients watch their last requests for a while.
		defer time.Sleep(time.Minute)
		h.service = startProxy(t, h.Cluster, func(*rpc.Mux) {})

		_, _ = rand.NewChaCha8([32]byte{}).Read(h.content)
		empty := tree.Root{Family: family, BlockSize: blockSize, Fanout: fanout}
		h.root = h.newClient().patchFile(empty.Encode(), h.content, 0)
		h.takeCalls()
		test(t, h)
	})
}

func startProxy(t *testing.T, cluster *blocklayer.Cluster, addHandlers func(*rpc.Mux)) *Service {
	caller := cluster.NewCaller(rpc.Peer{Name: proxyAddress, Role: rpc.RoleServer, Kind: rpc.KindProxy})
	service := New(Options{
		Scheduler: cluster.Scheduler, Caller: caller, Catalog: cluster.NewCatalogClient(caller, time.Minute),
	})
	mux := cluster.NewMapMux()
	rpc.Handle(mux, protocol.ProbeProxy,
		func(context.Context, *protocol.ProxyProbe) (*protocol.ProxyHealth, error) { return nil, nil })
	service.RegisterHandlers(mux)
	addHandlers(mux)
	cluster.Network.Attach(proxyAddress, mux)
	t.Cleanup(blocklayer.StartTask(service.Run))
	return service
}

func (h *harness) recordCall(
	_ context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
) (rpc.Message, error) {
	h.mutex.Lock()
	isAboutBlocks := strings.HasPrefix(request.Destination, "server") ||
		request.Method.ID >= protocol.ProxyGet.ID && request.Method.ID <= protocol.ProxyPut.ID
	if isAboutBlocks {
		h.calls = append(h.calls, request.Source+" "+request.Method.Name)
	}
	alterResponse := h.alterResponse
	h.mutex.Unlock()
	time.Sleep(roundTrip)
	response, err := deliver()
	if err == nil && alterResponse != nil && request.Source == userName {
		alterResponse(request.Method, &response)
	}
	return response, err
}

// takeCalls counts the calls since the last takeCalls.
func (h *harness) takeCalls() map[string]int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	counts := map[string]int{}
	for _, call := range h.calls {
		counts[call]++
	}
	h.calls = nil
	return counts
}

// client has empty caches.
type client struct {
	*harness
	caller rpc.Caller
	blocks *blockio.Client
	files  *content.Client
}

func (h *harness) newClient() *client { return h.newClientWithDisk(nil) }

func (h *harness) newClientWithDisk(disk *diskcache.Cache) *client {
	caller := h.NewCaller(rpc.Peer{Name: userName})
	catalog := h.NewCatalogClient(caller, time.Minute)
	catalog.UseProxies([]*protocol.Proxy{{Name: proxyAddress, Address: proxyAddress, Up: true}})
	blocks := blockio.New(blockio.Options{
		Scheduler: h.Scheduler, Caller: caller, Catalog: catalog, UsesProxies: true, DiskCache: disk,
	})
	blocks.SetWritable(h.GetWritablePartitions())
	h.t.Cleanup(blocks.Close)
	return &client{h, caller, blocks, content.NewClient(h.Scheduler, blocks)}
}

func (c *client) newUpload() *blockio.Upload {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.transactionCount++
	return c.blocks.NewUpload(c.transactionCount, blocklayer.TokenKey.Sign(userName, c.transactionCount.Lease()))
}

// patchFile writes data at each of offsets.
func (c *client) patchFile(base *protocol.Root, data []byte, offsets ...int64) *protocol.Root {
	writer, err := c.files.NewWriter(c.newUpload(), base)
	require.NoError(c.t, err)
	defer writer.Close()
	for _, offset := range offsets {
		_, err := writer.WriteAt(c.t.Context(), data, offset)
		require.NoError(c.t, err)
	}
	root, err := writer.Flush(c.t.Context())
	require.NoError(c.t, err)
	return root
}

func (c *client) readRange(root *protocol.Root, offset int64, length int) ([]byte, error) {
	reader, err := c.files.NewReader(root)
	require.NoError(c.t, err)
	defer reader.Close()
	var output bytes.Buffer
	_, err = reader.WriteRange(c.t.Context(), &output, offset, int64(length))
	return output.Bytes(), err
}

// requireRange reads from the harness's file.
func (c *client) requireRange(offset int64, length int) {
	c.t.Helper()
	actual, err := c.readRange(c.root, offset, length)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Equal(c.content[offset:][:length], actual), "wrong bytes at offset=%d", offset)
}

func (c *client) putBlock(upload *blockio.Upload, data []byte) (pointer block.Pointer, err error) {
	err = upload.Put(c.t.Context(), family, func(batch *blockio.Batch) error {
		pointer = batch.Add(blockio.NewBlock(data))
		return nil
	})
	return pointer, err
}

// requireThreeCopies checks R5.
func (c *client) requireThreeCopies(pointer block.Pointer) {
	c.t.Helper()
	for _, member := range c.ListMembers(pointer.ID.Partition) {
		request := protocol.NewGetBlockRequest(member.Replica.Store, block.SelectBlock(family, pointer))
		_, err := protocol.CheckBlock.Call(c.t.Context(), c.Cluster, member.Address, request)
		require.NoError(c.t, err)
	}
}
