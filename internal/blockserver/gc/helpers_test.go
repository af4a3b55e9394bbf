package gc_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/cli/inspect"
)

func runCluster(t *testing.T, test func(*testing.T, *gctest.Cluster)) {
	gctest.Run(t, gctest.Options{ServerCount: 4}, test)
}

func createGarbage(cluster *gctest.Cluster) gctest.File {
	file := cluster.CreateFile("/garbage", 20)
	cluster.PurgeFiles(file)
	return file
}

func countBlocks(cluster *gctest.Cluster) (blockCount int64) {
	for _, server := range cluster.Servers {
		blockCount += server.Store.Usage().BlockCount
	}
	return blockCount
}

// decodeRequest returns nil for a request of another method.
func decodeRequest[Request, Response any](
	t *testing.T, method rpc.Method[Request, Response], request gctest.Request,
) *Request {
	if request.Method != method.Descriptor {
		return nil
	}
	decoded := new(Request)
	assert.NoError(t, proto.Unmarshal(request.Body, any(decoded).(proto.Message)))
	return decoded
}

func waitForFailure(cluster *gctest.Cluster, text string) {
	cluster.WaitUntil(func() bool { return strings.Contains(strings.Join(cluster.GetStatus().Failures, "\n"), text) })
}

func requireAlert(t *testing.T, cluster *gctest.Cluster, name, messagePattern string) {
	t.Helper()
	alerts := cluster.ListAlerts()
	require.Len(t, alerts, 1)
	require.Equal(t, name, alerts[0].Name)
	require.Regexp(t, messagePattern, alerts[0].Message)
}

// requireIntactReplicas reads every copy of every block of the current versions.
func requireIntactReplicas(t *testing.T, cluster *gctest.Cluster) {
	t.Helper()
	options := inspect.VerifyOptions{
		Scheduler: sched.System, Catalog: cluster.Catalog, Caller: cluster.Caller, Path: "/", CheckData: true,
	}
	report, err := inspect.Verify(t.Context(), options)
	require.NoError(t, err)
	require.NotZero(t, report.BlockCount)
	require.Empty(t, report.Damaged)
}

func matchMethod(method *rpc.Descriptor) func(gctest.Request) bool {
	return func(request gctest.Request) bool { return request.Method == method }
}

type pausedRequest struct {
	cluster *gctest.Cluster
	source  atomic.Pointer[string]
	resumed chan struct{}
}

// pauseFirstRequest holds the first matching request, and its sender's retries, until resumeRequest.
func pauseFirstRequest(cluster *gctest.Cluster, matches func(gctest.Request) bool) *pausedRequest {
	paused := &pausedRequest{cluster: cluster, resumed: make(chan struct{})}
	cluster.SetInterceptor(func(ctx context.Context, request gctest.Request) error {
		if !matches(request) {
			return nil
		}
		paused.source.CompareAndSwap(nil, &request.Source)
		if *paused.source.Load() == request.Source {
			sched.System.Wait(ctx, paused.resumed, sched.NoTimeout)
		}
		return ctx.Err()
	})
	return paused
}

// waitForSource returns the server whose request is held.
func (p *pausedRequest) waitForSource() *gctest.Server {
	p.cluster.WaitUntil(func() bool { return p.source.Load() != nil })
	servers := p.cluster.Servers
	return servers[slices.IndexFunc(servers, func(server *gctest.Server) bool {
		return server.Address == *p.source.Load()
	})]
}

func (p *pausedRequest) resumeRequest() { close(p.resumed) }
