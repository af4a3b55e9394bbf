package metrics

import (
	"context"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func newPingMux(err error) *rpc.Mux {
	mux := &rpc.Mux{}
	rpc.Handle(mux, protocol.Ping, func(context.Context, *protocol.Empty) (*protocol.Empty, error) { return nil, err })
	return mux
}

func TestRequestsAreCountedByMethodAndErrorClass(t *testing.T) {
	mux := newPingMux(errcode.NotFound.Errorf("/unreleased/film does not exist"))
	handler := NewHandler(mux, nil)
	for range 3 {
		_, err := mux.Dispatch(t.Context(), protocol.Ping.ID, nil, nil)
		require.ErrorIs(t, err, errcode.NotFound)
	}
	scraped := assert.HTTPBody(handler.ServeHTTP, http.MethodGet, "/metrics", nil)
	require.Contains(t, scraped, `cowstore_request_duration_seconds_count{method="Ping"} 3`)
	require.Contains(t, scraped, `cowstore_request_errors_total{code="not found",method="Ping"} 3`)
	require.NotContains(t, scraped, "unreleased")
}

func BenchmarkDispatch(b *testing.B) {
	mux := newPingMux(nil)
	dispatch := func(b *testing.B) {
		b.ReportAllocs()
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				if _, err := mux.Dispatch(context.Background(), protocol.Ping.ID, nil, nil); err != nil {
					b.Error(err)
				}
			}
		})
	}
	b.Run("Plain", dispatch)
	instrumentRequests(prometheus.NewRegistry(), mux)
	b.Run("Instrumented", dispatch)
}
