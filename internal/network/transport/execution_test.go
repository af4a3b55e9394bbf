package transport

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// serveMux returns a function that calls echoMethod on a new insecure server.
func serveMux(t *testing.T, mux *rpc.Mux) func() (*protocol.Hello, error) {
	listener, client := listen(t), new(fixture).newClient(t, artist, "test")
	server := NewServer(mux, ServerOptions{ClusterID: "test", Logger: slog.New(slog.DiscardHandler)})
	go func() { _ = server.Serve(t.Context(), listener) }()
	return func() (*protocol.Hello, error) {
		return echoMethod.Call(t.Context(), client, listener.Addr().String(), nil)
	}
}

func TestInlineRequestThatWouldBlockIsExecutedAgain(t *testing.T) {
	var mux rpc.Mux
	var wasInline atomic.Bool
	rpc.Handle(&mux, echoMethod, func(ctx context.Context, _ *protocol.Empty) (*protocol.Hello, error) {
		if rpc.IsInline(ctx) {
			wasInline.Store(true)
			return nil, rpc.ErrWouldBlock
		}
		return &protocol.Hello{Name: "worker"}, nil
	})
	mux.AllowInline(echoMethod.Descriptor)
	call := serveMux(t, &mux)
	// The first request of a connection cannot meet a write in progress.
	response, err := call()
	require.NoError(t, err)
	require.Equal(t, "worker", response.Name)
	require.True(t, wasInline.Load())
}

func TestResponsesOfOneConnectionStayWithinItsLimit(t *testing.T) {
	var mux rpc.Mux
	var reservedCount atomic.Int32
	rpc.Handle(&mux, echoMethod, func(ctx context.Context, _ *protocol.Empty) (*protocol.Hello, error) {
		if err := rpc.ReserveResponse(ctx, connectionResponseLimit/2); err != nil {
			return nil, err
		}
		defer reservedCount.Add(-1)
		if count := reservedCount.Add(1); count > 2 {
			return nil, errcode.Internal.Errorf("reserved_count=%d, expected at most 2", count)
		}
		time.Sleep(time.Millisecond)
		return nil, nil
	})
	call := serveMux(t, &mux)
	var calls errgroup.Group
	// Together the responses exceed responseMemoryLimit, so a reservation that is not released would block the rest.
	for range 50 {
		calls.Go(func() error {
			_, err := call()
			return err
		})
	}
	require.NoError(t, calls.Wait())
}
