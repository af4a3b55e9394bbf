package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/node/metrics"
)

const (
	httpHeaderTimeout = 10 * time.Second
	// httpShutdownTimeout lets a scrape finish before the state and the stores that it reads are closed.
	httpShutdownTimeout = 5 * time.Second
	// metricsPortOffset gives each node of a machine its own default port.
	metricsPortOffset = 2000
)

// newHTTPTask returns the task that serves the node's metrics and health. mux must have all of its handlers.
func newHTTPTask(
	node config.Node, role string, mux *rpc.Mux, checkReadiness func() error, source metrics.Source,
) func(context.Context) error {
	return newServingTask(node, newHTTPHandler(node, role, mux, checkReadiness, source))
}

func newHTTPHandler(
	node config.Node, role string, mux *rpc.Mux, checkReadiness func() error, source metrics.Source,
) *http.ServeMux {
	return metrics.NewHandler(mux, checkReadiness, source, metrics.NewNodeSource(node.Name, role, node.GetCertificate))
}

func newServingTask(node config.Node, handler http.Handler) func(context.Context) error {
	return func(ctx context.Context) error {
		address := cmp.Or(node.MetricsAddress, getDefaultMetricsAddress(node.Address))
		err := serveHTTP(ctx, address, handler)
		switch {
		case err == nil:
		case node.MetricsAddress != "":
			return fmt.Errorf("metrics_address=%s: %w", address, err)
		default:
			// The operator did not choose this port, so its being in use must not stop the node.
			slog.Warn("metrics are not served: set metrics_address", "error", err)
		}
		return nil
	}
}

// serveProfiles uses a port of its own, because a profile slows the node and shows more than a scraper needs.
func serveProfiles(ctx context.Context, node config.Node) error {
	if node.ProfileAddress == "" {
		return nil
	}
	handler := http.NewServeMux()
	handler.HandleFunc("/debug/pprof/", pprof.Index)
	handler.HandleFunc("/debug/pprof/profile", pprof.Profile)
	handler.HandleFunc("/debug/pprof/trace", pprof.Trace)
	if err := serveHTTP(ctx, node.ProfileAddress, handler); err != nil {
		return fmt.Errorf("profile_address=%s: %w", node.ProfileAddress, err)
	}
	return nil
}

func getDefaultMetricsAddress(nodeAddress string) string {
	return "127.0.0.1:" + GetDefaultMetricsPort(nodeAddress)
}

// GetDefaultMetricsPort returns the port at which the node at nodeAddress serves HTTP without a metrics_address.
func GetDefaultMetricsPort(nodeAddress string) string {
	_, portText, _ := net.SplitHostPort(nodeAddress) // The address has been validated.
	port, _ := strconv.Atoi(portText)
	return strconv.Itoa(port + metricsPortOffset)
}

func serveHTTP(ctx context.Context, address string, handler http.Handler) error {
	server := &http.Server{Addr: address, Handler: handler, ReadHeaderTimeout: httpHeaderTimeout}
	defer server.Close()
	failure := make(chan error, 1)
	go func() { failure <- server.ListenAndServe() }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), httpShutdownTimeout)
	defer cancel()
	_ = server.Shutdown(shutdownContext) // Close ends the requests that remain, such as a long profile.
	return nil
}
