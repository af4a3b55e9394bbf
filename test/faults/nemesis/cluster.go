// Package nemesis causes faults in a cluster of real processes, one by one or from a seeded schedule.
package nemesis

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/test/faults/inject"
)

// recoveryTimeout bounds each wait for the cluster to recover. Only a cluster that is stuck reaches it.
const recoveryTimeout = 3 * time.Minute

// RoleRecorder is the role of a process that runs package workload.
const RoleRecorder = "recorder"

// Options describe a new cluster.
type Options struct {
	devcluster.Options
	// HasDirectBlockTraffic exempts connections to block servers from network faults, and from the cost of their relay.
	HasDirectBlockTraffic bool
}

// Cluster is a development cluster whose processes obey package inject. It is safe for concurrent use.
type Cluster struct {
	Admin *connection.Connection

	options   Options
	directory string
	nodes     *devcluster.Cluster

	// processMutex serializes stopping and starting, and guards isStopped.
	processMutex sync.Mutex
	isStopped    map[string]bool

	mutex       sync.Mutex
	conditions  inject.Conditions
	namesByRole map[string][]string
	recorders   map[string]*os.Process
}

// Start creates a cluster in directory and returns when it serves. Its nodes run executable, the fault tool.
func Start(ctx context.Context, directory, executable string, options Options) (*Cluster, error) {
	nodes, err := devcluster.Create(directory, executable, options.Options)
	if err != nil {
		return nil, err
	}
	nodes.ExitWithParent = true
	c := &Cluster{
		options: options, directory: directory, nodes: nodes,
		isStopped: map[string]bool{}, namesByRole: map[string][]string{}, recorders: map[string]*os.Process{},
		conditions: inject.Conditions{NamesByAddress: map[string]string{}, Processes: map[string]inject.Process{}},
	}
	if c.Admin, err = nodes.OpenConnection(); err != nil {
		return nil, err
	}
	created, err := nodes.ListNodes()
	if err = errors.Join(err, c.registerNodes(created...)); err == nil {
		err = nodes.Up(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Close stops every node, and keeps the cluster's directory.
func (c *Cluster) Close() error {
	c.Admin.Close()
	return c.nodes.Down(context.Background())
}

// AdminConfigPath returns the path of the administrator's client configuration.
func (c *Cluster) AdminConfigPath() string { return c.nodes.AdminConfigPath() }

func (c *Cluster) registerNodes(nodes ...devcluster.Node) error {
	return c.updateConditions(func() {
		for _, node := range nodes {
			c.namesByRole[node.Role] = append(c.namesByRole[node.Role], node.Name)
			if node.Role != devcluster.RoleBlockServer || !c.options.HasDirectBlockTraffic {
				c.conditions.NamesByAddress[node.Address] = node.Name
			}
		}
	})
}

// RegisterRecorder makes a client process a target of faults.
func (c *Cluster) RegisterRecorder(name string, process *os.Process) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.namesByRole[RoleRecorder] = append(c.namesByRole[RoleRecorder], name)
	c.recorders[name] = process
}

// ListNames returns the processes that have one of roles, or all processes if no role is given.
func (c *Cluster) ListNames(roles ...string) (names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(roles) == 0 {
		roles = slices.Sorted(maps.Keys(c.namesByRole))
	}
	for _, role := range roles {
		names = append(names, c.namesByRole[role]...)
	}
	return names
}

// SetConditions replaces the disk, network and clock faults of the named processes.
func (c *Cluster) SetConditions(faults inject.Process, names ...string) error {
	return c.updateConditions(func() {
		for _, name := range names {
			c.conditions.Processes[name] = faults
		}
	})
}

// HasConditions reports whether SetConditions has left a fault on the named process.
func (c *Cluster) HasConditions(name string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !reflect.ValueOf(c.conditions.Processes[name]).IsZero()
}

func (c *Cluster) updateConditions(update func()) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
	return c.conditions.Save(filepath.Join(c.directory, inject.FileName))
}

func (c *Cluster) sendSignal(name string, signal syscall.Signal) error {
	c.mutex.Lock()
	recorder := c.recorders[name]
	c.mutex.Unlock()
	if recorder != nil {
		return recorder.Signal(signal)
	}
	return c.nodes.SignalNode(name, signal)
}

// KillNodes kills the named nodes at one instant, and then applies damage, if it is not nil, to each.
func (c *Cluster) KillNodes(ctx context.Context, damage Damage, names ...string) error {
	c.processMutex.Lock()
	defer c.processMutex.Unlock()
	err := c.findExitedNodes()
	for _, name := range names {
		c.isStopped[name] = true
		err = errors.Join(err, c.nodes.SignalNode(name, syscall.SIGKILL))
	}
	for _, name := range names {
		node, nodeError := c.nodes.GetNode(name)
		if err = errors.Join(err, nodeError, c.nodes.KillNode(ctx, name)); err == nil && damage != nil {
			err = damage(node)
		}
	}
	return err
}

// StartNodes starts those of the named nodes that are not running.
func (c *Cluster) StartNodes(ctx context.Context, names ...string) error {
	c.processMutex.Lock()
	defer c.processMutex.Unlock()
	err := c.findExitedNodes()
	for _, name := range names {
		delete(c.isStopped, name)
		err = errors.Join(err, c.nodes.StartNode(ctx, name))
	}
	return err
}

// RestartNodes is KillNodes followed by StartNodes.
func (c *Cluster) RestartNodes(ctx context.Context, damage Damage, names ...string) error {
	if err := c.KillNodes(ctx, damage, names...); err != nil {
		return err
	}
	return c.StartNodes(ctx, names...)
}

// findExitedNodes reports the nodes that ended by themselves, which no injected fault justifies.
func (c *Cluster) findExitedNodes() error {
	nodes, err := c.nodes.ListNodes()
	for _, node := range nodes {
		if !node.Running && !c.isStopped[node.Name] {
			err = errors.Join(err, fmt.Errorf("node %s exited by itself; see %s", node.Name, node.LogFile))
		}
	}
	return err
}

func (c *Cluster) addBlockServer(ctx context.Context) error {
	c.processMutex.Lock()
	defer c.processMutex.Unlock()
	node, err := c.nodes.AddBlockServer(ctx)
	if err != nil {
		return err
	}
	return c.registerNodes(node)
}
