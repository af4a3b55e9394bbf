package connection

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
)

func TestClientPingsOnlyOneOfTheRestartedNodes(t *testing.T) {
	caller := &Caller{Client: transport.NewClient(transport.ClientOptions{Identity: rpc.Peer{Role: rpc.RoleUser}})}
	defer caller.Close()
	var pingCount atomic.Int64
	mux := new(rpc.Mux)
	rpc.Handle(mux, protocol.Ping, func(context.Context, *protocol.Empty) (*protocol.Empty, error) {
		pingCount.Add(1)
		return &protocol.Empty{}, nil
	})
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	var addresses []string
	for range 3 {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := transport.NewServer(mux, transport.ServerOptions{Logger: slog.New(slog.DiscardHandler)})
		servers.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener)) })
		addresses = append(addresses, listener.Addr().String())
		caller.silences.recordCall(listener.Addr().String()).Add(-int64(minSilence))
	}
	catalog := catalogclient.New(sched.System, caller, addresses, time.Minute)
	for range addresses {
		caller.reportSilentNode(t.Context(), catalog)
	}
	require.EqualValues(t, 1, pingCount.Load())
}

func TestLongPollDoesNotMakeANodeSilent(t *testing.T) {
	caller := &Caller{Client: transport.NewClient(transport.ClientOptions{})}
	defer caller.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, err = protocol.Watch.Call(ctx, caller, listener.Addr().String(), &protocol.WatchRequest{})
	require.True(t, rpc.IsUnanswered(err))
	_, isRecorded := caller.silences.startTimes.Load(listener.Addr().String())
	require.False(t, isRecorded)
}
