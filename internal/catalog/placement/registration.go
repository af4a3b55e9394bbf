package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// prepareRegistration returns the command that records the registration of request. server is nil for a new name.
func (s *Service) prepareRegistration(
	server *serverEntry, request *protocol.ServerHeartbeatRequest,
) *placementpb.RegisterServer {
	command := &placementpb.RegisterServer{Registration: request.Registration}
	if server != nil {
		command.ExpectedVersion = server.row.Version
	}
	if server == nil || len(request.Registration.Stores) > len(server.stores) {
		s.growthDeadline = s.options.Scheduler.Now() + computeGrowthPeriod(len(s.clusterMap.servers))
	}
	return command
}

// validateRegistration refuses a name that another running process has with an error, and duplicate stores with a
// response. Each process would otherwise undo the other's registration at every heartbeat.
func (s *Service) validateRegistration(
	reader state.Reader, server *serverEntry, request *protocol.ServerHeartbeatRequest,
) (*protocol.ServerHeartbeatResponse, error) {
	registration, now := request.Registration, s.options.Scheduler.Now()
	if registration.GetName() == "" || registration.Address == "" || registration.Machine == "" {
		return nil, errcode.InvalidArgument.Errorf(
			"a block server needs a name, an address and a machine, and has name=%q address=%q machine=%q",
			registration.GetName(), registration.GetAddress(), registration.GetMachine())
	}
	if err := s.checkRack(server, registration); err != nil {
		return nil, err
	}
	if server != nil && s.detector.isUp(server, now) && server.row.Registration.Address != registration.Address {
		return nil, errcode.Conflict.Errorf("block server %q is already running at %s: give each server its own name",
			registration.Name, server.row.Registration.Address)
	}
	if server != nil && server.row.State != protocol.ServerState_SERVER_STATE_REMOVED &&
		isAnotherMachine(server.row.Registration, registration) && s.getSummary().hasUnavailableBlocks() {
		return nil, errcode.Conflict.Errorf("the name %q belongs to the server at %s, which may have last copies: "+
			"give the one at %s its own name", registration.Name, server.row.Registration.Address, registration.Address)
	}
	var response *protocol.ServerHeartbeatResponse
	for index, registered := range registration.Stores {
		if slices.ContainsFunc(registration.Stores[:index], matchStore(registered.Id)) {
			return nil, errcode.Conflict.Errorf("store %016x is in the server's configuration twice", registered.Id)
		}
		reason, isFinal := s.explainDuplicate(server, registered.Id, request)
		if reason == "" {
			continue
		}
		if !isFinal {
			return nil, errcode.Conflict.Errorf("%s", reason)
		}
		response = cmp.Or(response, &protocol.ServerHeartbeatResponse{RefusedStores: map[uint64]string{}})
		response.RefusedStores[registered.Id] = reason
		if s.isDisplaced(reader, registered.Id, request) {
			response.DisplacedStores = append(response.DisplacedStores, registered.Id)
		}
	}
	return response, nil
}

// checkRack refuses a server without a rack in a cluster that has racks, unless it is registered without one already.
// Placement would take it for a rack of its own, and so put two copies into its real rack.
func (s *Service) checkRack(server *serverEntry, registration *protocol.ServerRegistration) error {
	if registration.Rack != "" || server != nil && server.row.Registration.Rack == "" {
		return nil
	}
	for _, other := range s.clusterMap.servers {
		if rack := other.row.Registration.Rack; other != server && rack != "" && isActive(other.row) {
			return errcode.InvalidArgument.Errorf("block server %q has no rack, and %q has rack=%q: set `rack` in its "+
				"configuration, as `cowstore init block-server --rack` does", registration.Name, other.row.Registration.Name, rack)
		}
	}
	return nil
}

// isAnotherMachine reports whether next comes from a new address and would have every store of previous declared lost.
func isAnotherMachine(previous, next *protocol.ServerRegistration) bool {
	return previous.Address != next.Address && len(previous.Stores) > 0 &&
		!slices.ContainsFunc(next.Stores, func(store *protocol.ServerRegistration_Store) bool {
			return slices.ContainsFunc(previous.Stores, matchStore(store.Id))
		})
}

// explainDuplicate returns why server may not register the store with id, or "". A disk that was moved has had the boot
// that its previous server registered last, and an older image of it has not.
func (s *Service) explainDuplicate(
	server *serverEntry, id uint64, request *protocol.ServerHeartbeatRequest,
) (reason string, isFinal bool) {
	store := s.clusterMap.storesByID[id]
	if store == nil || store.server == server || !store.isRegistered() {
		return "", false
	}
	owner := store.server.row.Registration.Name
	if lacksBoot(getBootHistory(request, id), store.getBootID()) {
		return fmt.Sprintf("it is an older image of store %016x of block server %q, and is accepted at a restart while "+
			"blocks are unavailable, or once that server has been removed or runs without the store", id, owner), true
	}
	if !s.detector.isUp(store.server, s.options.Scheduler.Now()) {
		return "", false
	}
	// An owner that has just stopped still counts as up.
	isFinal = store.server.contact.time > s.sessions[request.Registration.Name].openTime+s.detector.interval
	return fmt.Sprintf("store %016x is in use on block server %q", id, owner), isFinal
}

// getBootHistory returns nil if the earlier boots of the store are unknown.
func getBootHistory(request *protocol.ServerHeartbeatRequest, id uint64) []uint64 {
	for _, usage := range request.Usage {
		if usage.Store == id {
			return usage.BootHistory
		}
	}
	return nil
}

func lacksBoot(history []uint64, bootID uint64) bool {
	return len(history) > 0 && !slices.Contains(history, bootID)
}

// isDisplaced reports whether a refused store may be the original, and the registered one an image of it. Nothing tells
// an image of the last boot from a disk that has moved, so the one that has missed that move keeps its data available.
// So does every older one while blocks are unavailable.
func (s *Service) isDisplaced(reader state.Reader, id uint64, request *protocol.ServerHeartbeatRequest) bool {
	row, history := storeTable.Get(reader, state.NewKey(id)), getBootHistory(request, id)
	hasMissedMove := func(move *placementpb.Store_Move) bool {
		return slices.Contains(history, move.OldBootId) && lacksBoot(history, move.NewBootId)
	}
	return lacksBoot(history, row.GetBootId()) &&
		(slices.ContainsFunc(row.GetMoves(), hasMissedMove) || s.getSummary().hasUnavailableBlocks())
}

// getRefusal returns why a server that is running and not up was refused, or "".
func (s *Service) getRefusal(name string) string {
	current := s.sessions[name]
	if current == nil || current.refusal == nil ||
		s.options.Scheduler.Now()-current.refusalTime > s.detector.getTimeout() {
		return ""
	}
	return current.refusal.Error()
}

// listUnregisteredRefusals returns a sorted message for each running server whose first registration is refused.
func (s *Service) listUnregisteredRefusals() (messages []string) {
	for name := range s.sessions {
		if refusal := s.getRefusal(name); refusal != "" && s.clusterMap.serversByName[name] == nil {
			messages = append(messages, describeRefusal(name, refusal))
		}
	}
	slices.Sort(messages)
	return messages
}
