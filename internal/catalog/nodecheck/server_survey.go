package nodecheck

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// surveyPauseRoundCount rounds follow each survey, which connects every replica to every block server.
	surveyPauseRoundCount = 5
	surveyConcurrency     = 128
)

// serverSurvey finds a leader that is cut off from a few block servers, which to it look like servers that are down.
type serverSurvey struct {
	*Service
	// offset selects the sample of the silent servers. suspectRoundCount is negative during a pause.
	offset, suspectRoundCount int
}

// runRound lets the replicas ping a sample of the silent servers, and all servers if a follower keeps doing better. The
// leader resigns only for a replica that reaches more of all, so different cuts cannot make leadership alternate.
func (s *serverSurvey) runRound(ctx context.Context, nodes []*protocol.NodeStatus) {
	var replicas, servers, silentServers []string
	for _, node := range nodes {
		switch latest := s.getResult(node.Address); {
		case node.Role != catalogRole:
			if servers = append(servers, node.Address); !node.Up || latest.isSilent() {
				silentServers = append(silentServers, node.Address)
			}
		case node.Up && latest.err == nil:
			replicas = append(replicas, node.Address)
		}
	}
	ownIndex := slices.Index(replicas, s.findOwnAddress(nodes))
	if s.suspectRoundCount++; s.suspectRoundCount <= 0 {
		return
	}
	if len(silentServers) == 0 || ownIndex < 0 || len(replicas) == 1 ||
		s.listInferiorReplicas(ctx, replicas, ownIndex, choosePeers(silentServers, "", s.offset)) == nil {
		s.offset, s.suspectRoundCount = s.offset+1, 0
	} else if s.suspectRoundCount >= minSuspectRoundCount {
		s.suspectRoundCount = -surveyPauseRoundCount
		s.surveyVerdict.Store(new(s.listInferiorReplicas(ctx, replicas, ownIndex, servers)))
	}
}

// listInferiorReplicas returns the replicas that reach no more of servers than the leader, or nil if that is all.
func (s *serverSurvey) listInferiorReplicas(
	ctx context.Context, replicas []string, leaderIndex int, servers []string,
) (inferior []string) {
	reachedCounts, group := make([]atomic.Int64, len(replicas)), sched.NewGroup(s.options.Scheduler, surveyConcurrency)
	for peers := range slices.Chunk(servers, peerCount) {
		for index, replica := range replicas {
			group.Go(func() error {
				if response, err := s.callNode(ctx, replica, peers); err == nil {
					reachedCounts[index].Add(int64(len(peers) - len(response.PeerErrors)))
				}
				return nil
			})
		}
	}
	_ = group.Wait() // A failed call reaches no server.
	for index, replica := range replicas {
		if reachedCounts[index].Load() <= reachedCounts[leaderIndex].Load() {
			inferior = append(inferior, replica)
		}
	}
	if len(inferior) == len(replicas) {
		return nil
	}
	return inferior
}
