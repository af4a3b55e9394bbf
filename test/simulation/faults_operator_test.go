package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	// minServerCount is the number of active servers that writing through a failure needs.
	minServerCount = 4
	// maxServerCount includes the removed servers.
	maxServerCount = 9
)

func (f *fault) addServer() bool {
	if len(f.blockServers) == maxServerCount {
		return false
	}
	f.addBlockServer()
	return true
}

// beginRetirement reports whether server may leave, and adds a substitute if too few would remain.
func (f *fault) beginRetirement(server *blockServer) bool {
	active := slices.DeleteFunc(slices.Clone(f.blockServers), func(other *blockServer) bool { return other.isRetiring })
	server.isRetiring = len(active) > minServerCount || f.addServer()
	return server.isRetiring
}

// repeatCommand repeats an operator's request until the catalog has accepted it.
func repeatCommand[Request, Response any](s *simulation, method rpc.Method[Request, Response], request *Request) {
	for {
		if _, err := catalogclient.Call(context.Background(), s.operator, method, request); err == nil {
			return
		} else if s.Now() > s.faultDeadline+time.Hour {
			s.Failf("%s %v: %w", method.Name, request, err)
		}
		s.control.Sleep(operatorInterval)
	}
}

// setServerState forces the change only after an unforced request has failed.
func (f *fault) setServerState(server *blockServer, state protocol.ServerState) {
	request := &protocol.SetServerStateRequest{Name: server.name, State: state}
	if _, err := catalogclient.Call(context.Background(), f.operator, protocol.SetServerState, request); err == nil {
		return
	}
	request.Force = true
	repeatCommand(f.simulation, protocol.SetServerState, request)
}

// retireServer drains a server, while other faults may affect it. If the server is removed and becomes empty, it is
// shut down. Otherwise it becomes active again.
func (f *fault) retireServer(state protocol.ServerState) bool {
	server := pickRandom(f.Random, f.blockServers...)
	if server.isRetiring || !f.beginRetirement(server) {
		return false
	}
	if state == protocol.ServerState_SERVER_STATE_REMOVED {
		f.oracle.storage.recordRemoval(server.name)
	}
	f.setServerState(server, state)
	f.holdFault(f.DrawDuration(time.Second, 6*time.Hour))
	isEmpty := !slices.ContainsFunc(server.views, func(view *storeView) bool { return len(view.replicas) > 0 })
	if state == protocol.ServerState_SERVER_STATE_REMOVED && isEmpty && !server.isReserved {
		server.shutDown()
		return true
	}
	f.setServerState(server, protocol.ServerState_SERVER_STATE_ACTIVE)
	f.oracle.storage.cancelRemoval(server.name)
	server.isRetiring = false
	return state == protocol.ServerState_SERVER_STATE_DRAINING
}

// destroyServer loses a machine with its data. The operator removes it later.
func (f *fault) destroyServer(server *blockServer) bool {
	isRegistered := len(server.views[0].replicas) > 0
	if !isRegistered || server.isRetiring || !f.beginRetirement(server) {
		return false
	}
	server.shutDown()
	f.holdFault(f.DrawDuration(time.Minute, 6*time.Hour))
	f.setServerState(server, protocol.ServerState_SERVER_STATE_REMOVED)
	return true
}

// shutDown stops the server for good and discards its disks.
func (b *blockServer) shutDown() {
	b.cutPower()
	for _, view := range b.views {
		b.oracle.storage.replaceReplicas(view, nil)
	}
	b.isReserved, b.disks, b.stores, b.views = true, nil, nil, nil
}

func (f *fault) requestCycle() bool {
	request := &protocol.RunGCRequest{Full: f.DrawBool(0.3), DryRun: f.DrawBool(0.3)}
	_, err := catalogclient.Call(context.Background(), f.operator, protocol.RunGC, request)
	return err == nil
}
