package proxies

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

const (
	pingInterval = time.Second
	pingTimeout  = 2 * time.Second
	// downFailureCount consecutive unanswered pings make a proxy down. Only the status depends on it: clients choose
	// their proxies by their own calls.
	downFailureCount = 3
	maxRackLength    = 255
)

// Options are the inputs of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Database  *state.Database
	Caller    rpc.Caller
	// PingInterval overrides the default if it is longer.
	PingInterval time.Duration
}

// Service answers the methods of the registry.
type Service struct {
	options Options

	mutex sync.Mutex
	// failureCounts has, by name, the consecutive unanswered pings of this term.
	failureCounts map[string]int
}

// NewService returns the service of one catalog replica.
func NewService(options Options) *Service { return &Service{options: options} }

// RegisterHandlers adds the service's methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.RegisterProxy, s.registerProxy)
	rpc.Handle(mux, protocol.ListProxies, s.listProxies)
	rpc.Handle(mux, protocol.RemoveProxy, s.removeProxy)
}

func (s *Service) registerProxy(ctx context.Context, request *protocol.Proxy) (*protocol.Empty, error) {
	peer := rpc.GetPeer(ctx)
	if peer.Kind != rpc.KindProxy {
		return nil, errcode.PermissionDenied.Errorf("%q does not have the credentials of a proxy", peer.Name)
	}
	if err := config.ValidateAddress("address", request.Address); err != nil {
		return nil, errcode.InvalidArgument.Errorf("%w", err)
	}
	if len(request.Rack) > maxRackLength {
		return nil, errcode.InvalidArgument.Errorf("rack has %d bytes, the limit is %d", len(request.Rack), maxRackLength)
	}
	if err := s.options.Database.RequireLevel(ctx, feature.Level3, "a proxy"); err != nil {
		return nil, err
	}
	proxy := &protocol.Proxy{Name: peer.Name, Address: request.Address, Rack: request.Rack}
	isRegistered, err := state.Query(ctx, s.options.Database, func(reader state.Reader) (bool, error) {
		return checkRegistration(reader, proxy)
	})
	if err != nil || isRegistered {
		return nil, err
	}
	return registerCommand.Propose(ctx, s.options.Database, proxy)
}

func (s *Service) removeProxy(ctx context.Context, request *protocol.RemoveProxyRequest) (*protocol.Empty, error) {
	if err := s.options.Database.RequireLevel(ctx, feature.Level3, "removing a proxy"); err != nil {
		return nil, err
	}
	return removeCommand.Propose(ctx, s.options.Database, request)
}

func (s *Service) listProxies(ctx context.Context, _ *protocol.Empty) (*protocol.ProxyList, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ProxyList, error) {
		return &protocol.ProxyList{Proxies: s.ListWithLiveness(reader)}, nil
	})
}

// ListWithLiveness is List with the results of the pings of this term. On a follower every proxy is up.
func (s *Service) ListWithLiveness(reader state.Reader) []*protocol.Proxy {
	proxies := List(reader)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, proxy := range proxies {
		proxy.Up = s.failureCounts[proxy.Name] < downFailureCount
	}
	return proxies
}

// ReportStatus adds the proxies to status. One that is down costs only time, so its alert is a warning.
func (s *Service) ReportStatus(reader state.Reader, status *protocol.ClusterStatus) {
	for _, proxy := range s.ListWithLiveness(reader) {
		status.Nodes = append(status.Nodes, &protocol.NodeStatus{
			Name: proxy.Name, Role: protocol.ProxyRole, Address: proxy.Address, Up: proxy.Up, Current: proxy.Up,
		})
		if !proxy.Up {
			status.Alerts = append(status.Alerts, &protocol.Alert{
				Name:    "proxy_down",
				Message: fmt.Sprintf("proxy %s at %s does not answer the catalog leader", proxy.Name, proxy.Address),
				Remedy:  "start it, or run: cowstore proxy remove " + proxy.Name,
			})
		}
	}
}

// RunLeader pings the proxies until ctx ends.
func (s *Service) RunLeader(ctx context.Context) {
	defer s.setFailureCounts(nil)
	var failureCounts map[string]int
	for sched.Sleep(ctx, s.options.Scheduler, max(pingInterval, s.options.PingInterval)) == nil {
		failureCounts = s.pingProxies(ctx, failureCounts)
		s.setFailureCounts(failureCounts)
	}
}

func (s *Service) setFailureCounts(failureCounts map[string]int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failureCounts = failureCounts
}

// pingProxies returns the failure counts that follow previousCounts.
func (s *Service) pingProxies(ctx context.Context, previousCounts map[string]int) map[string]int {
	var proxies []*protocol.Proxy
	// After an error, no proxy is pinged in this round.
	_ = s.options.Database.ReadLocal(func(reader state.Reader) error {
		proxies = List(reader)
		return nil
	})
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, pingTimeout)
	defer cancel()
	pingErrors, group := make([]error, len(proxies)), sched.NewGroup(s.options.Scheduler, 0)
	for index, proxy := range proxies {
		group.Go(func() error {
			_, pingErrors[index] = protocol.Ping.Call(ctx, s.options.Caller, proxy.Address, &protocol.Empty{})
			return nil
		})
	}
	_ = group.Wait() // No task fails.
	failureCounts := map[string]int{}
	for index, proxy := range proxies {
		if rpc.IsUnanswered(pingErrors[index]) {
			failureCounts[proxy.Name] = previousCounts[proxy.Name] + 1
		}
	}
	return failureCounts
}
