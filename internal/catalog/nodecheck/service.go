// Package nodecheck tests what a node's heartbeats do not show: that large messages reach it and return, that it can
// call block servers, and that its clock and its certificate will pass a TLS handshake.
package nodecheck

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// A node is checked once in roundsPerPass rounds, and in every round while it fails.
	defaultRoundInterval = 2 * time.Second
	roundsPerPass        = 4
	checkTimeout         = 4 * time.Second
	// minFailureCount consecutive failures make a node faulty.
	minFailureCount = 3
	// A node pings peerCount block servers. Fewer than minPeerErrorCount errors may be a peer's fault.
	peerCount, minPeerErrorCount = 3, 2
)

// padding exceeds a jumbo frame.
var padding = make([]byte, 10_000)

// Options configure a Service.
type Options struct {
	Scheduler sched.Scheduler
	Caller    rpc.Caller
	ListNodes func() []*protocol.NodeStatus
	// RoundInterval overrides the default of 2 s if it is longer.
	RoundInterval time.Duration
}

// Service runs the checks on the catalog leader.
type Service struct {
	options Options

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
}

// NewService returns a Service, which checks nothing until RunLeader.
func NewService(options Options) *Service {
	options.RoundInterval = max(options.RoundInterval, defaultRoundInterval)
	return &Service{options: options, results: map[string]result{}}
}

// RunLeader checks the nodes that are up until ctx ends.
func (s *Service) RunLeader(ctx context.Context) {
	defer s.retainResults(nil)
	scheduler := s.options.Scheduler
	var nodes []*protocol.NodeStatus
	nextTime := scheduler.Now() + s.options.RoundInterval
	for round := 0; sched.Sleep(ctx, scheduler, max(nextTime-scheduler.Now(), 1)) == nil; round++ {
		nextTime = scheduler.Now() + s.options.RoundInterval
		if round%roundsPerPass == 0 {
			nodes = slices.DeleteFunc(s.options.ListNodes(), func(node *protocol.NodeStatus) bool { return !node.Up })
			s.retainResults(nodes)
		}
		s.runRound(ctx, nodes, round)
	}
}

func (s *Service) runRound(ctx context.Context, nodes []*protocol.NodeStatus, round int) {
	peers, group := listPeerAddresses(nodes), sched.NewGroup(s.options.Scheduler, 0)
	for index, node := range nodes {
		if (index+round)%roundsPerPass == 0 || s.getResult(node.Address).failureCount > 0 {
			group.Go(func() error {
				s.checkNode(ctx, node.Address, choosePeers(peers, node.Address, index))
				return nil
			})
		}
	}
	_ = group.Wait() // No check returns an error.
}

// listPeerAddresses returns the block servers that every node should be able to call.
func listPeerAddresses(nodes []*protocol.NodeStatus) (addresses []string) {
	for _, node := range nodes {
		if node.Role == "block-server" && node.Up && node.Current {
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

func (s *Service) checkNode(ctx context.Context, address string, peers []string) {
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, checkTimeout)
	defer cancel()
	response, payload, err := protocol.CheckNode.CallWithPayload(ctx, s.options.Caller, address,
		&protocol.CheckNodeRequest{PeerAddresses: peers}, [][]byte{padding})
	latest := result{response: response, err: err}
	if err == nil {
		payload.Release()
		latest.clockSkew = time.Unix(response.WallTime, 0).Sub(s.options.Scheduler.WallTime()).Round(time.Second)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Any other error is an answer, such as that of a release without this method.
	if errors.Is(err, errcode.NoResponse) || errors.Is(err, errcode.Unreachable) ||
		errors.Is(err, rpc.ErrHandshakeRefused) || len(response.GetPeerErrors()) >= minPeerErrorCount {
		latest.failureCount = s.results[address].failureCount + 1
	}
	s.results[address] = latest
}

func (s *Service) retainResults(nodes []*protocol.NodeStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	retained := make(map[string]result, len(nodes))
	for _, node := range nodes {
		retained[node.Address] = s.results[node.Address]
	}
	s.results = retained
}

func (s *Service) getResult(address string) result {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.results[address]
}

// IsFaulty reports whether the node at address keeps failing its checks.
func (s *Service) IsFaulty(address string) bool {
	return s.getResult(address).failureCount >= minFailureCount
}
