package server

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/nodes"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement"
	"github.com/timbrel-animation/cowstore/internal/catalog/proxies"
	"github.com/timbrel-animation/cowstore/internal/catalog/space"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/catalog/verification"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// operations holds the services that only an operator needs.
type operations struct {
	Nodes        *nodes.Service
	Verification *verification.Service
	Space        *space.Service
}

func registerOperationCommands(machine *state.Machine) {
	nodes.RegisterCommands(machine)
	verification.RegisterCommands(machine)
}

// addOperations requires the other services.
func (s *Server) addOperations() {
	s.Nodes = nodes.NewService(nodes.Options{
		Scheduler: s.scheduler, Database: s.Database, Caller: s.options.Caller, Name: s.name,
		ListNodes: s.listKnownNodes, ListOtherVoters: s.options.ListOtherVoters, Placement: s.Placement,
	})
	s.Verification = verification.NewService(verification.Options{
		Scheduler: s.scheduler, Database: s.Database, Caller: s.options.Caller, ListNodes: s.listNodes,
		WaitForServers: s.Placement.WaitForServers, GetEra: placement.GetEra, RecordIndexPass: s.Collector.RecordVerification,
	})
	s.Space = space.NewService(space.Options{
		Scheduler: s.scheduler, Database: s.Database, Catalog: s.options.Catalog, Caller: s.options.Caller,
		ListNodes: s.listNodes,
	})
	s.tasks = append(s.tasks,
		newLeaderTask("verification", s.Verification.RunLeader), newLeaderTask("space", s.Space.RunLeader))
}

func (s *Server) registerOperationHandlers(mux *rpc.Mux) {
	s.Nodes.RegisterHandlers(mux)
	s.Verification.RegisterHandlers(mux)
	s.Space.RegisterHandlers(mux)
	s.Catalog.RegisterSurveyHandlers(mux)
}

// listKnownNodes is nodes.Options.ListNodes. Unlike the status, it needs no heartbeat.
func (s *Server) listKnownNodes(reader state.Reader) []*protocol.NodeStatus {
	var status protocol.ClusterStatus
	s.log.ReportStatus(&status)
	for _, server := range placement.ListServersWithStores(reader) {
		status.Nodes = append(status.Nodes, &protocol.NodeStatus{
			Name: server.Name, Role: protocol.BlockServerRole, Address: server.Address, Rack: server.Rack,
		})
	}
	for _, proxy := range proxies.List(reader) {
		status.Nodes = append(status.Nodes,
			&protocol.NodeStatus{Name: proxy.Name, Role: protocol.ProxyRole, Address: proxy.Address, Rack: proxy.Rack})
	}
	return status.Nodes
}

// setUnfitReplicas is nodecheck.Options.SetUnfitReplicas. It adds the replicas in maintenance.
func (s *Server) setUnfitReplicas(addresses []string) {
	if s.options.SetUnfitReplicas == nil {
		return
	}
	var names []string
	// After an error, the maintenance has no effect until the next round.
	_ = s.Database.ReadLocal(func(reader state.Reader) error {
		names = nodes.ListNamesInMaintenance(reader)
		return nil
	})
	if len(names) > 0 {
		var status protocol.ClusterStatus
		s.log.ReportStatus(&status)
		for _, replica := range status.Nodes {
			if slices.Contains(names, replica.Name) {
				addresses = append(addresses, replica.Address)
			}
		}
	}
	s.options.SetUnfitReplicas(addresses)
}
