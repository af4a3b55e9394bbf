package metrics

import (
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// NewHandler returns a node's HTTP endpoints. It instruments mux, which must have all of its handlers.
func NewHandler(mux *rpc.Mux, checkReadiness func() error, sources ...Source) *http.ServeMux {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	for _, source := range sources {
		registry.MustRegister(source)
	}
	instrumentRequests(registry, mux)

	handler := http.NewServeMux()
	handler.Handle("/metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		ErrorHandling: promhttp.ContinueOnError,
	}))
	handler.Handle("/healthz", newCheckHandler(func() error { return nil }))
	handler.Handle("/readyz", newCheckHandler(checkReadiness))
	return handler
}

func newCheckHandler(check func() error) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	}
}
