package placement

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// computeGrowthPeriod returns how long after a new store the controller expects further ones.
func computeGrowthPeriod(serverCount int) time.Duration {
	return max(500*time.Millisecond, time.Duration(serverCount)*20*time.Millisecond)
}

// session orders the heartbeats that carry one server name. A process opens it by returning a single-use token, so a
// delayed heartbeat of an earlier process can neither register nor report.
type session struct {
	offeredToken uint64
	// token, incarnation and sequence are those of the latest accepted heartbeat.
	token, incarnation, sequence uint64
	openTime                     time.Duration
	// refusal is the error of the latest heartbeat, which arrived at refusalTime.
	refusal     error
	refusalTime time.Duration
}

func (s *session) isCurrent(request *protocol.ServerHeartbeatRequest) bool {
	return s.token != 0 && s.token == request.Session && s.incarnation == request.Incarnation &&
		s.sequence <= request.Sequence
}

func (s *Service) handleHeartbeat(
	ctx context.Context, request *protocol.ServerHeartbeatRequest,
) (*protocol.ServerHeartbeatResponse, error) {
	if peer, name := rpc.GetPeer(ctx), request.Registration.GetName(); peer.Role == rpc.RoleServer && peer.Name != name {
		return nil, errcode.PermissionDenied.Errorf("block server %q has the certificate of node %q", name, peer.Name)
	}
	var response *protocol.ServerHeartbeatResponse
	var command *placementpb.RegisterServer
	isProcessed, finishArrival := false, s.recordArrival(request)
	defer func() { finishArrival(isProcessed) }()
	processHeartbeat := func(reader state.Reader) (err error) {
		isProcessed = true
		name := request.Registration.GetName()
		server := s.clusterMap.serversByName[name]
		switch {
		case !s.admitHeartbeat(request):
			response = &protocol.ServerHeartbeatResponse{Session: s.sessions[name].offeredToken, Revision: reader.Revision()}
		case server != nil && proto.Equal(server.row.Registration, request.Registration):
			s.recordHeartbeat(reader, server, request)
			response = s.buildHeartbeatResponse(reader, server, request)
			s.sessions[name].refusal = nil
		default:
			if response, err = s.validateRegistration(reader, server, request); response == nil && err == nil {
				command = s.prepareRegistration(server, request)
			}
			s.sessions[name].refusal, s.sessions[name].refusalTime = err, s.options.Scheduler.Now()
		}
		return err
	}
	for {
		if err := s.readMap(ctx, processHeartbeat); err != nil || response != nil {
			return response, err
		}
		if _, err := registerServerCommand.Propose(ctx, s.options.Database, command); err != nil {
			return nil, err
		}
		s.options.Logger.Info("registered block server", "server", request.Registration.Name, "store_count",
			len(request.Registration.Stores))
	}
}

// admitHeartbeat reports whether request continues or opens the session of its server.
func (s *Service) admitHeartbeat(request *protocol.ServerHeartbeatRequest) bool {
	drawToken := func() uint64 { return s.options.Scheduler.Uint64() | 1 }
	name := request.Registration.GetName()
	switch current := s.sessions[name]; {
	case current == nil:
		s.sessions[name] = &session{offeredToken: drawToken()}
		return false
	case current.isCurrent(request):
		current.sequence = request.Sequence
	case current.offeredToken == request.Session:
		*current = session{
			offeredToken: drawToken(), token: request.Session, incarnation: request.Incarnation, sequence: request.Sequence,
			openTime: s.options.Scheduler.Now(),
		}
	default:
		return false
	}
	return true
}

func (s *storeEntry) isRegistered() bool { return slices.Contains(s.server.stores, s) }

func (s *Service) recordHeartbeat(reader state.Reader, server *serverEntry, request *protocol.ServerHeartbeatRequest) {
	s.statistics.HeartbeatCount++
	now := s.options.Scheduler.Now()
	if s.detector.isLeading {
		s.detector.recordActivity(s.clusterMap.servers, now)
	}
	wasUp := s.detector.isUp(server, now)
	if !wasUp {
		if !s.isInMaintenance(server) {
			server.outages.recordReturn(now, s.detector.measureOutage(server, now), s.settings.RepairDelay)
		}
		server.probe.err, server.probe.nextTime = nil, now
	}
	if request.MapVersion == 0 {
		s.clusterMap.clearReports(server)
	}
	s.recordContact(server, &contact{
		time: now, storeErrors: request.StoreErrors, registration: request.Registration, session: request.Session,
		failedDirectories: request.FailedDirectories,
		sendsKeepalives:   request.SupportsKeepalives && state.GetLevel(reader) >= feature.Level3,
	})
	// A server also reports its offline stores, which may be images of another server's store, or have moved there.
	for _, usage := range request.Usage {
		if store := s.clusterMap.storesByID[usage.Store]; store != nil && store.server == server {
			store.usage = usage
		}
	}
	for _, report := range request.Reports {
		if store := s.clusterMap.storesByID[report.Store]; store != nil && store.server == server {
			if request.MapVersion != 0 {
				s.recordCopiedBytes(store, report)
			}
			s.clusterMap.setReport(store, report.Partition, report)
		}
	}
	if !wasUp {
		s.detector.updateDownServers(s.clusterMap.servers, now)
	}
	if !wasUp || request.IsUrgent {
		s.changed.Notify()
	}
}

func (s *Service) buildHeartbeatResponse(
	reader state.Reader, server *serverEntry, request *protocol.ServerHeartbeatRequest,
) *protocol.ServerHeartbeatResponse {
	view := s.updateView(reader)
	response := &protocol.ServerHeartbeatResponse{
		Session:             request.Session,
		Revision:            reader.Revision(),
		MapVersion:          s.clusterMap.version,
		Assignments:         s.clusterMap.listAssignments(server, request.MapVersion),
		LostBlockPartitions: s.filterLostBlockPartitions(request.IncompletePartitions),
		DownServers:         view.downServers,
		FaultyServers:       view.faultyServers,
		DownStores:          view.downStores,
		RelayAddresses:      view.relayAddresses,
		HeartbeatInterval:   int64(view.interval),
		Settings:            view.settings.Encode(),
		FeatureLevel:        view.level.Encode(),
		ViewVersion:         view.version,

		IsRepairPaused:       view.repair.isPaused,
		RepairBytesPerSecond: s.getStoreRepairLimit(),
	}
	if server.contact.sendsKeepalives {
		response.PacedInterval = int64(s.getPacedInterval())
	}
	return response
}

func (s *Service) handleGetInitialSweepState(
	ctx context.Context, request *protocol.GetInitialSweepStateRequest,
) (*protocol.InitialSweepState, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.InitialSweepState, error) {
		if row := initialSweepStateTable.Get(reader, state.NewKey(request.Cycle)); row != nil {
			return row, nil
		}
		return nil, errcode.NotFound.Errorf("no partition was created at cycle=%d", request.Cycle)
	})
}
