package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

const (
	// startupTimeout bounds the wait for a cluster that does not serve.
	startupTimeout = 2 * time.Minute
	// healthTimeout bounds the further wait for a serving cluster to become healthy, which needs an operator if blocks
	// were lost.
	healthTimeout      = 15 * time.Second
	requestTimeout     = 5 * time.Second
	statusPollInterval = 50 * time.Millisecond
)

// Up starts the nodes that are not running, and returns when the cluster serves.
func (c *Cluster) Up(ctx context.Context) error {
	if err := c.authority.CheckCatalogLevel(); err != nil {
		return err
	}
	if err := c.forEachNode(func(node Node) error { return c.startNode(ctx, node) }); err != nil {
		return err
	}
	return c.waitUntilServing(ctx)
}

// Down stops every node and keeps its data. It leaves nothing outside the cluster's directory.
func (c *Cluster) Down(ctx context.Context) error {
	if err := c.forEachNode(func(node Node) error { return stopNode(ctx, node) }); err != nil {
		return err
	}
	return c.authority.RemoveMarkers()
}

func (c *Cluster) forEachNode(operation func(Node) error) error {
	nodes, err := c.ListNodes()
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return c.withNodeLock(node, operation) })
	}
	return group.Wait()
}

func (c *Cluster) waitUntilServing(ctx context.Context) error {
	// Unlike the identity in admin.toml, a node's cannot have been revoked.
	configuration, err := c.authority.IssueClient(rpc.Peer{Name: "dev-up", Role: rpc.RoleServer})
	if err != nil {
		return err
	}
	admin, err := connection.Open(configuration, requestTimeout)
	if err != nil {
		return err
	}
	defer admin.Close()
	start := time.Now()
	lastFailure := start
	return sched.Poll(ctx, sched.System, statusPollInterval, func() (bool, error) {
		nodeCount, err := c.checkProcesses()
		if err != nil {
			return false, err
		}
		status, err := checkServing(ctx, admin)
		switch {
		case err != nil && time.Since(start) > startupTimeout:
			return false, fmt.Errorf("cluster did not serve within %s (logs: %s/*/node.log): %w",
				startupTimeout, c.directory, err)
		case err != nil:
			lastFailure = time.Now()
			return false, nil
		}
		isComplete := status.Healthy && !slices.ContainsFunc(status.Nodes, isDown) &&
			haveAllJoined(ctx, admin, status, nodeCount)
		return isComplete || time.Since(lastFailure) > healthTimeout, nil
	})
}

func isDown(node *protocol.NodeStatus) bool { return !node.Up }

// haveAllJoined reports whether nodeCount nodes are in status, or were removed.
func haveAllJoined(
	ctx context.Context, admin *connection.Connection, status *protocol.ClusterStatus, nodeCount int,
) bool {
	if len(status.Nodes) >= nodeCount {
		return true
	}
	list, err := catalogclient.Call(ctx, admin.Catalog, protocol.ListRevocations,
		&protocol.ListRevocationsRequest{IdentitiesFingerprint: new(uint64)})
	removedCount := len(list.GetIdentities().GetRemovedBlockServers()) + len(list.GetIdentities().GetRemovedProxies())
	return err == nil && len(status.Nodes)+removedCount >= nodeCount
}

// checkProcesses returns the number of nodes, or an error that quotes the log of one that has exited.
// A proxy exits if it was removed, and the cluster serves without it.
func (c *Cluster) checkProcesses() (int, error) {
	nodes, err := c.ListNodes()
	for _, node := range nodes {
		if !node.Running && node.Role != RoleProxy {
			log, _ := os.ReadFile(node.LogFile)
			lines := strings.Split(strings.TrimSpace(string(log)), "\n")
			return 0, fmt.Errorf("node %s exited; %s ends with: %s",
				node.Name, node.LogFile, strings.Join(lines[max(len(lines)-2, 0):], " "))
		}
	}
	return len(nodes), err
}

// checkServing returns the status of a cluster that accepts uploads, or refuses them only because it is full.
func checkServing(ctx context.Context, admin *connection.Connection) (*protocol.ClusterStatus, error) {
	writable, err := catalogclient.Call(ctx, admin.Catalog, protocol.GetWritablePartitions, &protocol.Empty{})
	if err == nil {
		err = writable.Error.Decode()
	}
	if err != nil && !errors.Is(err, errcode.NoSpace) {
		return nil, err
	}
	return admin.GetStatus(ctx)
}
