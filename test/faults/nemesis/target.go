package nemesis

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
)

// Target selects a node by its present role.
type Target string

// The targets.
const (
	TargetLeader      Target = "leader"
	TargetFollower    Target = "follower"
	TargetBlockServer Target = "block-server"
)

// ListTargets returns every Target.
func ListTargets() []Target { return []Target{TargetLeader, TargetFollower, TargetBlockServer} }

// FindTarget returns the name of the first node that has the role.
func (c *Cluster) FindTarget(ctx context.Context, target Target) (string, error) {
	switch catalogs, err := c.ListCatalogs(ctx); {
	case err != nil:
		return "", err
	case target == TargetFollower:
		return catalogs[1], nil
	case target == TargetBlockServer:
		return c.ListNames(devcluster.RoleBlockServer)[0], nil
	default:
		return catalogs[0], nil
	}
}
