package nodecheck

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestLeaderResignsOnlyIfAFollowerHasABetterLink(t *testing.T) {
	isolated := result{
		failureCount: 1, response: &protocol.CheckNodeResponse{PeerErrors: map[string]string{"a": "lost", "b": "lost"}},
	}
	silent, idle := result{failureCount: 1, err: errcode.NoResponse}, result{hasCounts: true}
	redirecting := result{newRedirectCount: 5}
	for name, test := range map[string]struct {
		leader, follower result
		expected         string
	}{
		"leader cut off from servers":   {isolated, idle, "leader"},
		"leader loses large messages":   {isolated, silent, "leader"},
		"leader loses every check":      {silent, silent, "leader"},
		"leader loses its own check":    {silent, idle, ""},
		"leader cut off from clients":   {idle, redirecting, "leader"},
		"only a monitor reaches it":     {result{hasCounts: true, newRequestCount: 1}, redirecting, "leader"},
		"servers are down":              {isolated, isolated, ""},
		"follower cut off from servers": {idle, isolated, "follower"},
		"follower loses large messages": {idle, silent, "follower"},
		"follower lacks the method":     {isolated, result{err: errcode.UnsupportedVersion}, ""},
		"clients follow redirects":      {result{hasCounts: true, newRequestCount: 4}, redirecting, ""},
	} {
		service := NewService(Options{Scheduler: sched.System, Name: "leader"})
		service.results = map[string]result{"leader": test.leader, "follower": test.follower}
		var nodes []*protocol.NodeStatus
		for address := range service.results {
			nodes = append(nodes, &protocol.NodeStatus{Name: address, Address: address, Role: catalogRole, Up: true})
		}
		var evidence linkEvidence
		require.NotContains(t, service.listUnfitReplicas(nodes, &evidence), "leader", name)
		require.Equal(t, test.expected, strings.Join(slices.Compact(service.listUnfitReplicas(nodes, &evidence)), ","), name)

		service.Clients.shedCount.Store(minOverloadRefusalCount)
		for range 2 * minSuspectRoundCount {
			require.NotContains(t, service.listUnfitReplicas(nodes, &evidence), "leader", "overloaded: "+name)
		}
		evidence.overloadEndTime = sched.System.Now()
		service.listUnfitReplicas(nodes, &evidence)
		require.Equal(t, test.expected, strings.Join(slices.Compact(service.listUnfitReplicas(nodes, &evidence)), ","), name)
	}
}
