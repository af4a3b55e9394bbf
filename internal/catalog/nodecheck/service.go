// Package nodecheck tests what a node's heartbeats do not show: that large messages reach it and return, that it can
// call block servers, that its requests succeed, and that its clock and its certificate will pass a TLS handshake.
package nodecheck

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

const (
	// A block server that passes is checked once in roundsPerPass rounds, or in as many as maxChecksPerRound requires. Any
	// other is checked in every round.
	defaultRoundInterval = 2 * time.Second
	roundsPerPass        = 4
	maxChecksPerRound    = 32
	checkTimeout         = 4 * time.Second
	// Catalog replicas are checked more often, because every client waits while the leader has a bad link.
	replicaRoundInterval = 500 * time.Millisecond
	// minFailureCount consecutive failures make a node faulty.
	minFailureCount = 3
	// A node pings peerCount block servers. Fewer than minPeerErrorCount errors may be a peer's fault.
	peerCount, minPeerErrorCount = 3, 2

	catalogRole = "catalog"
)

// padding exceeds a jumbo frame.
var padding = make([]byte, 10_000)

// Options configure a Service.
type Options struct {
	Scheduler sched.Scheduler
	Caller    rpc.Caller
	// Logger may be nil.
	Logger *slog.Logger
	// Name is that of this catalog replica.
	Name      string
	ListNodes func() []*protocol.NodeStatus
	// TokenKey is this replica's, which every node must share.
	TokenKey auth.LeaseTokenKey
	// SetUnfitReplicas receives, after each round, the addresses of the catalog replicas that should not lead.
	SetUnfitReplicas func(addresses []string)
	// RoundInterval overrides the intervals that are shorter.
	RoundInterval time.Duration
}

// Service runs the checks on the catalog leader.
type Service struct {
	Clients     ClientCounters
	LeaderClock LeaderClock
	options     Options
	// surveyVerdict has the replicas that the last survey found unfit, until the next round takes it.
	surveyVerdict atomic.Pointer[[]string]

	mutex sync.Mutex
	// results is indexed by address.
	results map[string]result
}

// result is a node's latest check.
type result struct {
	response     *protocol.CheckNodeResponse
	err          error
	clockSkew    time.Duration
	failureCount int
	// timeoutHistory has a bit for each of the last 32 checks, newest lowest: whether it began a series of timeouts.
	timeoutHistory uint32
	// The counts are those since the previous check, if hasCounts.
	newRequestCount, newEssentialCount, newRedirectCount uint64
	hasCounts                                            bool
	// successTime is when the node last passed a check, or was first checked.
	successTime  time.Duration
	clientReport *clientReport
	// newSuspects have not answered the node, and linkFailures has those that then failed its pings, by address.
	newSuspects  []string
	linkFailures map[string]linkFailure
}

// isSilent reports whether the check did not reach the node, or its response was lost.
func (r result) isSilent() bool { return r.err != nil && r.failureCount > 0 }

// NewService returns a Service, which checks nothing until RunLeader.
func NewService(options Options) *Service {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.SetUnfitReplicas == nil {
		options.SetUnfitReplicas = func([]string) {}
	}
	return &Service{options: options, results: map[string]result{}, LeaderClock: LeaderClock{ownName: options.Name}}
}

// RunLeader checks the nodes that are up until ctx ends.
func (s *Service) RunLeader(ctx context.Context) {
	defer s.retainResults(nil)
	defer s.options.SetUnfitReplicas(nil)
	defer s.surveyVerdict.Store(nil)
	survey := serverSurvey{Service: s}
	var evidence linkEvidence
	var nodes atomic.Pointer[[]*protocol.NodeStatus]
	newListedLoop := func(
		interval time.Duration, runRound func(context.Context, []*protocol.NodeStatus),
	) func(context.Context) {
		return s.newLoop(interval, func(ctx context.Context, _ int) {
			if listed := nodes.Load(); listed != nil {
				runRound(ctx, *listed)
			}
		})
	}
	sched.RunAll(ctx, s.options.Scheduler, s.newLoop(defaultRoundInterval, func(ctx context.Context, round int) {
		if round%roundsPerPass == 0 {
			nodes.Store(new(s.options.ListNodes()))
			s.retainResults(*nodes.Load())
		}
		s.checkBlockServers(ctx, *nodes.Load(), round)
	}), newListedLoop(replicaRoundInterval, func(ctx context.Context, listed []*protocol.NodeStatus) {
		s.checkReplicas(ctx, listed)
		if evidence.isUnreachable = s.isUnreachableByReplicas(ctx, listed); ctx.Err() == nil {
			s.options.SetUnfitReplicas(s.listUnfitReplicas(listed, &evidence))
		}
	}), newListedLoop(defaultRoundInterval, survey.runRound), newListedLoop(defaultRoundInterval, s.checkPeerLinks))
}

func (s *Service) newLoop(interval time.Duration, runRound func(ctx context.Context, round int)) func(context.Context) {
	scheduler, interval := s.options.Scheduler, max(interval, s.options.RoundInterval)
	return func(ctx context.Context) {
		nextTime := scheduler.Now() + interval
		for round := 0; sched.Sleep(ctx, scheduler, max(nextTime-scheduler.Now(), 1)) == nil; round++ {
			nextTime = scheduler.Now() + interval
			runRound(ctx, round)
		}
	}
}

func (s *Service) checkBlockServers(ctx context.Context, nodes []*protocol.NodeStatus, round int) {
	candidates, group := s.listPeerAddresses(nodes), sched.NewGroup(s.options.Scheduler, 0)
	roundCount := max(roundsPerPass, len(nodes)/maxChecksPerRound)
	for index, node := range nodes {
		isDue := (index+round)%roundCount == 0 || s.getResult(node.Address).failureCount > 0
		if node.Up && node.Role != catalogRole && isDue {
			s.startCheck(ctx, group, node.Address, choosePeers(candidates, node.Address, index))
		}
	}
	_ = group.Wait() // No check returns an error.
}

func (s *Service) checkReplicas(ctx context.Context, nodes []*protocol.NodeStatus) {
	var servers []string
	for _, node := range nodes {
		if node.Role != catalogRole {
			servers = append(servers, node.Address)
		}
	}
	// The catalog replicas all ping the same servers. If most seem down, the leader's link may be the cause.
	candidates := s.listPeerAddresses(nodes)
	if len(candidates) > len(servers)/2 {
		servers = candidates
	}
	group := sched.NewGroup(s.options.Scheduler, 0)
	for _, node := range nodes {
		if node.Up && node.Role == catalogRole {
			s.startCheck(ctx, group, node.Address, choosePeers(servers, node.Address, 0))
		}
	}
	_ = group.Wait() // No check returns an error.
}

func (s *Service) startCheck(ctx context.Context, group *sched.Group, address string, peers []string) {
	group.Go(func() error {
		s.checkNode(ctx, address, peers)
		return nil
	})
}

// listPeerAddresses returns the block servers that every node should be able to call.
func (s *Service) listPeerAddresses(nodes []*protocol.NodeStatus) (addresses []string) {
	for _, node := range nodes {
		if node.Role != catalogRole && node.Up && !s.getResult(node.Address).isSilent() {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// choosePeers returns evenly spaced candidates, which are likely to be in different racks. The choice is stable, so
// that the node's connections are reused.
func choosePeers(candidates []string, address string, offset int) []string {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(candidate string) bool { return candidate == address })
	peers := make([]string, min(peerCount, len(candidates)))
	for index := range peers {
		peers[index] = candidates[(offset+index*len(candidates)/len(peers))%len(candidates)]
	}
	return peers
}

func (s *Service) callNode(ctx context.Context, address string, peers []string) (*protocol.CheckNodeResponse, error) {
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, checkTimeout)
	defer cancel()
	response, payload, err := protocol.CheckNode.CallWithPayload(ctx, s.options.Caller, address,
		&protocol.CheckNodeRequest{PeerAddresses: peers, LeaderTime: s.options.Scheduler.WallTime().UnixNano()},
		[][]byte{padding})
	payload.Release()
	return response, err
}

func (s *Service) checkNode(ctx context.Context, address string, peers []string) {
	response, err := s.callNode(ctx, address, peers)
	latest := result{response: response, err: err, successTime: s.options.Scheduler.Now()}
	if err == nil {
		latest.clockSkew = time.Unix(response.WallTime, 0).Sub(s.options.Scheduler.WallTime()).Round(time.Second)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.results[address]
	latest.clientReport, latest.linkFailures = previous.clientReport, previous.linkFailures
	latest.newSuspects = slices.AppendSeq(response.GetSilentAddresses(), maps.Keys(response.GetPeerErrors()))
	if latest.hasCounts = err == nil && previous.response != nil; latest.hasCounts {
		latest.newRequestCount = response.RequestCount - min(response.RequestCount, previous.response.RequestCount)
		latest.newEssentialCount = response.EssentialCount - min(response.EssentialCount, previous.response.EssentialCount)
		latest.newRedirectCount = response.RedirectCount - min(response.RedirectCount, previous.response.RedirectCount)
	}
	if latest.timeoutHistory = previous.timeoutHistory << 1; rpc.IsUnanswered(err) && !previous.isSilent() {
		latest.timeoutHistory |= 1
	}
	// Any other error is an answer, such as that of a release without this method.
	if rpc.IsUnanswered(err) || len(response.GetPeerErrors()) >= minPeerErrorCount || response.GetMethodFault() != "" {
		latest.failureCount, latest.successTime = previous.failureCount+1, cmp.Or(previous.successTime, latest.successTime)
	}
	s.results[address] = latest
}

func (s *Service) retainResults(nodes []*protocol.NodeStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	retained := make(map[string]result, len(nodes))
	for _, node := range nodes {
		if node.Up {
			retained[node.Address] = s.results[node.Address]
		}
	}
	s.results = retained
}

func (s *Service) getResult(address string) result {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.results[address]
}

// ListFaultDurations returns, by address, how long each faulty node has failed its checks. It is empty if over a
// quarter of the nodes are faulty, which suggests another cause, such as overload.
func (s *Service) ListFaultDurations() map[string]time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	durations := map[string]time.Duration{}
	for address, latest := range s.results {
		if latest.failureCount >= minFailureCount {
			durations[address] = s.options.Scheduler.Now() - latest.successTime
		}
	}
	if len(durations) > len(s.results)/4 {
		return nil
	}
	return durations
}
