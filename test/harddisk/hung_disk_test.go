//go:build measurements

package harddisk_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// latencyLog holds the latencies of the successful gets and puts on one server, other than those of one store.
type latencyLog struct {
	server    *blocklayer.Server
	startTime time.Time

	mutex     sync.Mutex
	latencies map[string][]time.Duration
}

func (l *latencyLog) interceptRequest(
	ctx context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
) (rpc.Message, error) {
	var decoded interface {
		proto.Message
		GetStore() uint64
	} = &protocol.GetBlockRequest{}
	isPut := request.Method == protocol.PutBlocks.Descriptor
	if isPut {
		decoded = &protocol.PutBlocksRequest{}
	}
	sendTime := time.Now()
	isMeasured := (isPut || request.Method == protocol.GetBlock.Descriptor) &&
		request.Destination == l.server.Address &&
		sendTime.After(l.startTime) && proto.Unmarshal(request.Body, decoded) == nil &&
		decoded.GetStore() != l.server.Replica.Store
	response, err := deliverUntilCancelled(ctx, request, deliver)
	if isMeasured && err == nil && (isPut || response.Payload != nil) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.latencies[request.Method.Name] = append(l.latencies[request.Method.Name], time.Since(sendTime))
	}
	return response, err
}

func TestHungDiskSparesItsNeighbours(t *testing.T) {
	for _, isHung := range []bool{false, true} {
		runSizedCluster(t, 3, func(t *testing.T, c *cluster) {
			c.addStores(11)
			log := &latencyLog{server: c.Servers[0], startTime: chooseStartTime(), latencies: map[string][]time.Duration{}}
			c.SetInterceptor(log.interceptRequest)
			resume := func() {}
			report := c.measureStudio(func(startTime time.Time) {
				if time.Sleep(time.Until(startTime)); isHung {
					resume = log.server.HardDisk.Hang()
				}
			})
			resume()
			requireWithinLimits(t, report)
			for method, latencies := range log.latencies {
				slices.Sort(latencies)
				t.Logf("the other 11 disks: is_hung=%t method=%s count=%d p99=%s",
					isHung, method, len(latencies), latencies[len(latencies)*99/100])
			}
		})
	}
}
