package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
)

// shutdownTimeout is how long a node may take to exit after SIGTERM before it gets SIGKILL.
const shutdownTimeout = 10 * time.Second

// Node describes a node at one moment.
type Node struct {
	Name string `json:"name" toml:"name"`
	Role string `json:"role" toml:"role"`
	// PID is that of the last process started. It is valid only while Running is true.
	PID            int    `json:"pid" toml:"-"`
	Running        bool   `json:"running" toml:"-"`
	Address        string `json:"address" toml:"address"`
	MetricsAddress string `json:"metrics_address" toml:"metrics_address"`
	// DataDirectory holds the node's stored state and nothing else, so emptying it simulates a new disk.
	DataDirectory string `json:"data_directory" toml:"-"`
	LogFile       string `json:"log_file" toml:"-"`

	pidFile pidFile
}

// ListNodes returns the nodes in the order of their creation, which begins with the catalog replicas.
func (c *Cluster) ListNodes() ([]Node, error) {
	content, err := loadManifest(c.directory)
	if err != nil {
		return nil, err
	}
	for index := range content.Nodes {
		node := &content.Nodes[index]
		node.DataDirectory = filepath.Join(c.directory, node.Name, provision.DataDirectoryName)
		node.LogFile = filepath.Join(c.directory, node.Name, "node.log")
		node.pidFile = pidFile(filepath.Join(c.directory, node.Name, "node.pid"))
		if node.PID, node.Running, err = node.pidFile.read(); err != nil {
			return nil, err
		}
	}
	return content.Nodes, nil
}

// GetNode returns the named node.
func (c *Cluster) GetNode(name string) (Node, error) {
	nodes, err := c.ListNodes()
	if err != nil {
		return Node{}, err
	}
	for _, node := range nodes {
		if node.Name == name {
			return node, nil
		}
	}
	return Node{}, errcode.InvalidArgument.Errorf("cluster %s has no node %q; `cowstore dev ls` lists its nodes",
		c.directory, name)
}

// StartNode starts the node's process unless it is running, and fails if its port is in use. It does not wait until
// the node serves.
func (c *Cluster) StartNode(ctx context.Context, name string) error {
	return c.withNode(name, func(node Node) error { return c.startNode(ctx, node) })
}

// StopNode shuts the node down, also if it is paused, and waits until its process has exited.
func (c *Cluster) StopNode(ctx context.Context, name string) error {
	return c.withNode(name, func(node Node) error { return stopNode(ctx, node) })
}

// KillNode sends SIGKILL to the node and waits until its process has exited.
func (c *Cluster) KillNode(ctx context.Context, name string) error {
	return c.withNode(name, func(node Node) error { return node.pidFile.terminate(ctx, syscall.SIGKILL) })
}

// SignalNode sends signal to the node, if it is running.
func (c *Cluster) SignalNode(name string, signal syscall.Signal) error {
	return c.withNode(name, func(node Node) error { return node.pidFile.sendSignal(signal) })
}

func (c *Cluster) withNode(name string, operation func(Node) error) error {
	node, err := c.GetNode(name)
	if err != nil {
		return err
	}
	return c.withNodeLock(node, operation)
}

// withNodeLock excludes other operations on node, so that two callers never both start it.
func (c *Cluster) withNodeLock(node Node, operation func(Node) error) error {
	err := withDirectoryLock(filepath.Join(c.directory, node.Name), func() error { return operation(node) })
	if err != nil {
		return fmt.Errorf("node %s: %w", node.Name, err)
	}
	return nil
}

func (c *Cluster) startNode(ctx context.Context, node Node) error {
	pid, isRunning, err := node.pidFile.read()
	if err != nil || (isRunning && !isExiting(pid)) {
		return err
	}
	if err := node.pidFile.waitForExit(ctx); err != nil {
		return err
	}
	configPath := provision.GetNodeConfigPath(c.directory, node.Name)
	if err := checkListenAddresses(configPath); err != nil {
		return err
	}
	recordOwner(node, filepath.Join(c.directory, manifestFileName))
	log, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	if err := os.MkdirAll(node.DataDirectory, 0o700); err != nil {
		return err
	}
	command := exec.Command(c.executable, node.Role, "run", "--config", configPath)
	command.Stdout, command.Stderr = log, log
	// In its own session, the node gets no signal from the caller's terminal.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.ExitWithParent {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	return startWithBatchPolicy(func() error { return node.pidFile.startProcess(command) })
}

func stopNode(ctx context.Context, node Node) error {
	shutdownContext, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	err := node.pidFile.terminate(shutdownContext, syscall.SIGTERM, syscall.SIGCONT)
	if errors.Is(err, context.DeadlineExceeded) {
		return node.pidFile.terminate(ctx, syscall.SIGKILL)
	}
	return err
}
