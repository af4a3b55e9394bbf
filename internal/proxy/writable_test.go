package proxy_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// Each answer has its own number, which shows that it was computed after the request.
func TestRequestsForWritablePartitionsShareCurrentAnswers(t *testing.T) {
	const clientCount, requestCount = 100, 10
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		var answerCount atomic.Uint32
		c.serveWritable = func(ctx context.Context) (*protocol.WritablePartitions, error) {
			if rpc.GetPeer(ctx).Name == "user-0" {
				return nil, errcode.PermissionDenied
			}
			return &protocol.WritablePartitions{Routes: []*protocol.Route{{Partition: answerCount.Add(1)}}}, nil
		}
		var group sync.WaitGroup
		for index := range clientCount {
			client := c.newClient(fmt.Sprint("user-", index))
			group.Go(func() {
				time.Sleep(time.Duration(index) * 3 * time.Millisecond)
				for range requestCount {
					previous := answerCount.Load()
					sample, err := catalogclient.Call(t.Context(), client, protocol.GetWritablePartitions, &protocol.Empty{})
					if (index > 0 || err == nil) && assert.NoError(t, err) {
						assert.Greater(t, sample.Routes[0].Partition, previous)
					}
				}
			})
		}
		group.Wait()
		require.LessOrEqual(t, c.takeCallCount(protocol.GetWritablePartitions.Descriptor, replicaAddresses...),
			3*requestCount)
	})
}
