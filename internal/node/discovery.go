package node

import (
	"cmp"
	"encoding/json"
	"net"
	"net/http"
	"net/netip"

	"github.com/timbrel-animation/cowstore/internal/catalog/nodes"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// targetGroup is an element of the response to Prometheus's HTTP service discovery.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// newDiscoveryHandler lists every node from this replica's own state, so it needs no leader and costs that nothing.
func newDiscoveryHandler(server *catalogserver.Server) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		var descriptions []nodes.Description
		err := server.Database.ReadLocal(func(reader state.Reader) error {
			descriptions = server.Nodes.DescribeNodes(reader)
			return nil
		})
		// After an error, Prometheus keeps its previous targets.
		if err != nil || !hasBlockServer(descriptions) && server.CheckReadiness() != nil {
			http.Error(response, "this replica has no usable state", http.StatusServiceUnavailable)
			return
		}
		groups := []targetGroup{}
		for _, node := range descriptions {
			groups = append(groups, targetGroup{
				Targets: []string{locateMetrics(node.Address, node.MetricsAddress)},
				// The leader's metrics about other nodes have the labels "name" and "role".
				Labels: map[string]string{"node": node.Name, "node_role": node.Role, "rack": node.Rack},
			})
		}
		response.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(response).Encode(groups) // It fails only if the client has gone.
	}
}

func hasBlockServer(descriptions []nodes.Description) bool {
	for _, node := range descriptions {
		if node.Role == protocol.BlockServerRole {
			return true
		}
	}
	return false
}

// locateMetrics returns where another machine finds the metrics of the node at address. A node that serves them only on
// loopback gets its own host, and so shows as a target that is down instead of as the Prometheus server's machine.
func locateMetrics(address, metricsAddress string) string {
	nodeHost, _, _ := net.SplitHostPort(address)
	host, port, _ := net.SplitHostPort(cmp.Or(metricsAddress, getDefaultMetricsAddress(address)))
	ip, _ := netip.ParseAddr(host)
	if host == "" || ip.IsUnspecified() || isLoopback(host) && !isLoopback(nodeHost) {
		host = nodeHost
	}
	return net.JoinHostPort(host, port)
}

func isLoopback(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return ip.IsLoopback() || host == "localhost"
}
