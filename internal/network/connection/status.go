package connection

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// statusTimeout outlasts an election, and is short enough for an operator who is diagnosing an outage.
const statusTimeout = 3 * time.Second

// replicaAnswer is the result of asking one catalog replica for its own view.
type replicaAnswer struct {
	address string
	status  *protocol.ClusterStatus
	err     error
}

// GetStatus returns the leader's view of the cluster. Without a leader, it returns an unhealthy status that combines
// the replicas' own views. If no replica answers, it returns both such a status and an error.
func (c *Connection) GetStatus(ctx context.Context) (*protocol.ClusterStatus, error) {
	timeout := min(c.timeout, statusTimeout)
	leaderContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status, err := catalogclient.Call(leaderContext, c.Catalog, protocol.GetStatus, &protocol.Empty{})
	c.checkUploadRoutes(ctx, status)
	code := errcode.Classify(err)
	if err == nil || ctx.Err() != nil || code == errcode.PermissionDenied || code == errcode.UnsupportedVersion {
		return status, err
	}
	answers := c.pollReplicas(ctx, timeout)
	if slices.ContainsFunc(answers, func(answer replicaAnswer) bool { return answer.err == nil }) {
		return combineAnswers(answers), nil
	}
	return combineAnswers(answers), errcode.Unreachable.Errorf("no catalog replica answered at %v",
		c.Catalog.ListAddresses())
}

// WaitForStatus returns the first status that satisfies condition, or, when ctx ends,
// the last status (if any) and ctx's error.
func (c *Connection) WaitForStatus(
	ctx context.Context, pollInterval time.Duration, condition func(*protocol.ClusterStatus) bool,
) (*protocol.ClusterStatus, error) {
	var lastStatus *protocol.ClusterStatus
	err := sched.Poll(ctx, sched.System, pollInterval, func() (bool, error) {
		status, err := c.GetStatus(ctx)
		if status == nil && ctx.Err() == nil {
			lastStatus = nil
			return false, err
		}
		lastStatus = cmp.Or(status, lastStatus)
		return err == nil && condition(status), nil
	})
	return lastStatus, err
}

func (c *Connection) pollReplicas(ctx context.Context, timeout time.Duration) []replicaAnswer {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	addresses := c.Catalog.ListAddresses()
	answers := make([]replicaAnswer, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			status, err := protocol.GetReplicaStatus.Call(ctx, c.Caller, address, &protocol.Empty{})
			answers[index] = replicaAnswer{address, status, err}
		})
	}
	group.Wait()
	return answers
}

// explainMissingStatus tells an absent leader from one that answers and that a majority follows. A new leader delays
// the status until it has heard from the block servers, and commits meanwhile.
func explainMissingStatus(answers []replicaAnswer) *protocol.Alert {
	followerCounts, upCount := map[string]int{}, 0
	for _, answer := range answers {
		if answer.err == nil {
			followerCounts[answer.status.GetLeader()]++
			upCount++
		}
	}
	for _, answer := range answers {
		for _, node := range answer.status.GetNodes() {
			isLeader := node.Address == answer.address && node.Name == answer.status.Leader
			if isLeader && 2*followerCounts[node.Name] > len(answers) {
				return &protocol.Alert{
					Name:    "status_timeout",
					Message: fmt.Sprintf("catalog leader %s is new or busy, and has not sent the status in time", node.Name),
					Remedy:  "run the command again, with a --timeout of at least 3s",
				}
			}
		}
	}
	remedy := "bring up a majority of the catalog replicas, and check the network between them"
	if 2*upCount > len(answers) {
		remedy = "a majority of the catalog replicas is up: follow the other alerts, or check the replicas' network"
	}
	return &protocol.Alert{
		Name: "no_leader", Message: "no catalog leader answered, so reads and commits are refused", Remedy: remedy,
	}
}

func combineAnswers(answers []replicaAnswer) *protocol.ClusterStatus {
	combined := &protocol.ClusterStatus{Alerts: []*protocol.Alert{explainMissingStatus(answers)}}
	nameByAddress := map[string]string{}
	for _, answer := range answers {
		for _, node := range answer.status.GetNodes() {
			nameByAddress[node.Address] = node.Name
		}
		for _, alert := range answer.status.GetAlerts() {
			if !slices.ContainsFunc(combined.Alerts, func(other *protocol.Alert) bool {
				return other.Message == alert.Message
			}) {
				combined.Alerts = append(combined.Alerts, alert)
			}
		}
	}
	for _, answer := range answers {
		combined.Nodes = append(combined.Nodes, &protocol.NodeStatus{
			Name: nameByAddress[answer.address], Role: "catalog", Address: answer.address, Up: answer.err == nil,
		})
		if answer.err != nil {
			combined.Alerts = append(combined.Alerts, &protocol.Alert{
				Name:    "catalog_unreachable",
				Message: fmt.Sprintf("the catalog replica at %s did not answer: %v", answer.address, answer.err),
				Remedy:  "start it with `cowstore catalog run`, or `cowstore dev start` in a development cluster",
			})
		}
	}
	return combined
}
