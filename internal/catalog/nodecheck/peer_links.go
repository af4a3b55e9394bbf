package nodecheck

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// linkFailure describes the consecutive failed pings from a node to a block server that the leader reaches.
type linkFailure struct {
	count     int
	lastError string
}

// checkPeerLinks lets each node ping the working block servers that have not answered it.
func (s *Service) checkPeerLinks(ctx context.Context, nodes []*protocol.NodeStatus) {
	candidates, group := s.listPeerAddresses(nodes), sched.NewGroup(s.options.Scheduler, 0)
	slices.Sort(candidates)
	for _, node := range nodes {
		latest := s.getResult(node.Address)
		suspects := slices.Concat(slices.Collect(maps.Keys(latest.linkFailures)), latest.newSuspects)
		slices.Sort(suspects)
		suspects = slices.DeleteFunc(slices.Compact(suspects), func(address string) bool {
			_, isCandidate := slices.BinarySearch(candidates, address)
			return !isCandidate
		})
		if len(suspects) > 0 {
			group.Go(func() error {
				s.checkLinksOf(ctx, node.Address, suspects[:min(len(suspects), peerCount)])
				return nil
			})
		}
	}
	_ = group.Wait() // No check returns an error.
}

func (s *Service) checkLinksOf(ctx context.Context, address string, peers []string) {
	response, _ := s.callNode(ctx, address, peers) // A node that does not answer has its own alert.
	peerErrors := response.GetPeerErrors()
	if len(peerErrors) > 0 {
		// A peer that has stopped since the nodes were listed does not count.
		for peer := range pingPeers(ctx, s.options.Scheduler, s.options.Caller, slices.Sorted(maps.Keys(peerErrors))) {
			delete(peerErrors, peer)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest, failures := s.results[address], map[string]linkFailure{}
	for peer, message := range peerErrors {
		failures[peer] = linkFailure{latest.linkFailures[peer].count + 1, message}
	}
	latest.linkFailures, latest.newSuspects = failures, nil
	s.results[address] = latest
}

// listPeerLinkAlerts returns one alert for each block server that does not answer some of nodes.
func (s *Service) listPeerLinkAlerts(nodes []*protocol.NodeStatus) (alerts []*protocol.Alert) {
	const maxNamedCallerCount = 5
	callerNames, lastErrors := map[string][]string{}, map[string]string{}
	for _, node := range nodes {
		// A node that fails its own checks has an alert already.
		if latest := s.getResult(node.Address); node.Up && latest.failureCount == 0 {
			for peer, failure := range latest.linkFailures {
				if failure.count >= minFailureCount {
					callerNames[peer], lastErrors[peer] = append(callerNames[peer], fmt.Sprintf("%q", node.Name)), failure.lastError
				}
			}
		}
	}
	for _, node := range nodes {
		if names := callerNames[node.Address]; node.Up && len(names) > 0 {
			alerts = append(alerts, &protocol.Alert{
				Name: "peer_link_failed",
				Message: fmt.Sprintf("node %q at %s answers the leader, and not %s: %s", node.Name, node.Address,
					strings.Join(names[:min(len(names), maxNamedCallerCount)], ", "), lastErrors[node.Address]),
				Remedy: "check the routes and firewalls between them; repairs and moves that need the link wait for it",
			})
		}
	}
	return alerts
}
