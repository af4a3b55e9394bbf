package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

// OpenConnection returns a connection with the administrator's identity.
func (c *Cluster) OpenConnection() (*connection.Connection, error) {
	configuration, err := config.LoadClient(c.AdminConfigPath())
	if err != nil {
		return nil, err
	}
	return connection.Open(configuration, requestTimeout)
}

// WaitForStatus returns the first status that satisfies condition, or an error when ctx ends.
func (c *Cluster) WaitForStatus(
	ctx context.Context, condition func(*protocol.ClusterStatus) bool,
) (*protocol.ClusterStatus, error) {
	admin, err := c.OpenConnection()
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	status, err := admin.WaitForStatus(ctx, statusPollInterval, condition)
	if err != nil {
		return nil, fmt.Errorf("wait for the cluster, whose last status was {%v}: %w", status, err)
	}
	return status, nil
}

// MeasureStores returns the bytes that the file system has allocated to the block servers' data directories.
func (c *Cluster) MeasureStores() (int64, error) {
	nodes, err := c.ListNodes()
	if err != nil {
		return 0, err
	}
	var totalBytes int64
	for _, node := range nodes {
		if node.Role == RoleBlockServer {
			allocatedBytes, err := MeasureDirectory(node.DataDirectory)
			if err != nil {
				return 0, err
			}
			totalBytes += allocatedBytes
		}
	}
	return totalBytes, nil
}

// MeasureDirectory returns the bytes that the file system has allocated to directory and everything below it.
func MeasureDirectory(directory string) (allocatedBytes int64, err error) {
	err = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		} else if errors.Is(err, fs.ErrNotExist) {
			// A running server deletes files during the walk.
			return nil
		}
		return err
	})
	return allocatedBytes, err
}
