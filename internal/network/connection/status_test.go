package connection

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestLeaderThatAMajorityFollowsIsNotReportedAbsent(t *testing.T) {
	const silent = "silent"
	// Each key has the leader that the replicas a, b and c name.
	for leaders, expected := range map[[3]string]string{
		{"a", "a", silent}:    "status_timeout",
		{"a", "b", "b"}:       "status_timeout",
		{silent, "a", "a"}:    "no_leader",
		{"a", silent, silent}: "no_leader",
		{"a", "", ""}:         "no_leader",
	} {
		nodes := []*protocol.NodeStatus{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}
		var answers []replicaAnswer
		for index, leader := range leaders {
			answer := replicaAnswer{nodes[index].Address, &protocol.ClusterStatus{Leader: leader, Nodes: nodes}, nil}
			if leader == silent {
				answer.status, answer.err = nil, errcode.Unreachable
			}
			answers = append(answers, answer)
		}
		require.Equal(t, expected, combineAnswers(answers).Alerts[0].Name, leaders)
	}
}

func TestRemedyStartsReplicasOnlyIfAMajorityIsNotUp(t *testing.T) {
	up, down := replicaAnswer{status: &protocol.ClusterStatus{}}, replicaAnswer{err: errcode.Unreachable}
	for _, answers := range [][]replicaAnswer{{up}, {up, up, down}} {
		require.Contains(t, explainMissingStatus(answers).Remedy, "follow the other alerts")
	}
	for _, answers := range [][]replicaAnswer{{down}, {up, down}, {up, down, down}} {
		require.Contains(t, explainMissingStatus(answers).Remedy, "bring up a majority")
	}
}
