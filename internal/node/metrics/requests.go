package metrics

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// durationBuckets are few, because each is a series for every method on each of 1,200 servers.
var durationBuckets = []float64{0.00025, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5}

// instrumentRequests measures every handler that mux has. A request that succeeds takes no lock and allocates nothing.
func instrumentRequests(registry prometheus.Registerer, mux *rpc.Mux) {
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: prefix + "request_duration_seconds", Help: "Time that the handlers of requests took.", Buckets: durationBuckets,
	}, []string{"method"})
	failures := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "request_errors_total", Help: "Requests whose handlers returned an error.",
	}, []string{"method", "code"})
	registry.MustRegister(durations, failures)
	mux.Wrap(func(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		if method.OneWay {
			// Its handler only queues the message.
			return next
		}
		duration := durations.WithLabelValues(method.Name)
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			start := sched.System.Now()
			response, err := next(ctx, body, payload)
			if errors.Is(err, rpc.ErrWouldBlock) {
				// The request is counted when it is executed again.
				return response, err
			}
			duration.Observe((sched.System.Now() - start).Seconds())
			if err != nil {
				failures.WithLabelValues(method.Name, errcode.Classify(err).Error()).Inc()
			}
			return response, err
		}
	})
}
