package nemesis

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/test/faults/inject"
)

// Fault is something that can be done to a process and then undone.
type Fault struct {
	Begin, End func(ctx context.Context, cluster *Cluster, target string) error
}

// RunDuring keeps the fault in effect on target while action runs.
func (f Fault) RunDuring(ctx context.Context, cluster *Cluster, target string, action func() error) error {
	if err := f.Begin(ctx, cluster, target); err != nil {
		return err
	}
	return errors.Join(action(), f.End(context.WithoutCancel(ctx), cluster, target))
}

// RunFor keeps the fault in effect on target for duration.
func (f Fault) RunFor(ctx context.Context, cluster *Cluster, target string, duration time.Duration) error {
	return f.RunDuring(ctx, cluster, target, func() error { return Sleep(ctx, duration) })
}

// ApplyToRole returns the fault for every process of role at once. That ignores its target.
func (f Fault) ApplyToRole(role string) Fault {
	repeatStep := func(step func(context.Context, *Cluster, string) error) func(context.Context, *Cluster, string) error {
		return func(ctx context.Context, c *Cluster, _ string) (err error) {
			for _, name := range c.ListNames(role) {
				err = errors.Join(err, step(ctx, c, name))
			}
			return err
		}
	}
	return Fault{repeatStep(f.Begin), repeatStep(f.End)}
}

// NewCrash returns a SIGKILL after which damage, if it is not nil, is applied.
func NewCrash(damage Damage) Fault {
	return Fault{
		Begin: func(ctx context.Context, c *Cluster, target string) error { return c.KillNodes(ctx, damage, target) },
		End:   func(ctx context.Context, c *Cluster, target string) error { return c.StartNodes(ctx, target) },
	}
}

// NewClusterCrash is NewCrash for all nodes at once. It ignores its target.
func NewClusterCrash(damage Damage) Fault {
	listNodes := func(c *Cluster) []string { return c.ListNames(nodes...) }
	return Fault{
		Begin: func(ctx context.Context, c *Cluster, _ string) error {
			return c.KillNodes(ctx, damage, listNodes(c)...)
		},
		End: func(ctx context.Context, c *Cluster, _ string) error { return c.StartNodes(ctx, listNodes(c)...) },
	}
}

// NewRunningDamage applies damage without a restart, so that the node keeps its open files and its caches.
func NewRunningDamage(damage Damage) Fault {
	return Fault{
		Begin: func(ctx context.Context, c *Cluster, target string) error {
			node, err := c.nodes.GetNode(target)
			if err != nil {
				return err
			}
			// SIGSTOP is asynchronous, and a system call in progress may still remove a file.
			return Pause.RunDuring(ctx, c, target, func() error { return errors.Join(Sleep(ctx, pollInterval), damage(node)) })
		},
		End: clearConditions,
	}
}

// NewCondition returns a fault of the target's disk, network or clock.
func NewCondition(faults inject.Process) Fault {
	return Fault{
		Begin: func(_ context.Context, c *Cluster, target string) error { return c.SetConditions(faults, target) },
		End:   clearConditions,
	}
}

// NewCatalogCondition is NewCondition for all catalog replicas at once. It ignores its target.
func NewCatalogCondition(faults inject.Process) Fault {
	return Fault{
		Begin: func(_ context.Context, c *Cluster, _ string) error {
			return c.SetConditions(faults, c.ListNames(devcluster.RoleCatalog)...)
		},
		End: func(_ context.Context, c *Cluster, _ string) error {
			return c.SetConditions(inject.Process{}, c.ListNames(devcluster.RoleCatalog)...)
		},
	}
}

// NewPartition returns a fault that blocks both directions between the target and peers.
func NewPartition(peers []string) Fault {
	return NewCondition(inject.Process{BlockedSources: peers, BlockedDestinations: peers})
}

func clearConditions(_ context.Context, c *Cluster, target string) error {
	return c.SetConditions(inject.Process{}, target)
}

// Pause stops a process and leaves its connections open.
var Pause = Fault{
	Begin: func(_ context.Context, c *Cluster, target string) error { return c.sendSignal(target, syscall.SIGSTOP) },
	End:   func(_ context.Context, c *Cluster, target string) error { return c.sendSignal(target, syscall.SIGCONT) },
}

// NewThrottle returns a fault that lets a process run for 10 ms in every 100 ms. It serves one target at a time.
func NewThrottle() Fault {
	var isEnding atomic.Bool
	var throttler errgroup.Group
	return Fault{
		Begin: func(ctx context.Context, c *Cluster, target string) error {
			isEnding.Store(false)
			throttler.Go(func() (err error) {
				for err == nil && !isEnding.Load() {
					err = errors.Join(Pause.RunFor(ctx, c, target, 90*time.Millisecond), Sleep(ctx, 10*time.Millisecond))
				}
				return err
			})
			return nil
		},
		End: func(context.Context, *Cluster, string) error {
			isEnding.Store(true)
			return throttler.Wait()
		},
	}
}

// OldDisk lets a node run, and then restarts it with the disk that it had when the fault began.
var OldDisk = Fault{
	Begin: func(ctx context.Context, c *Cluster, target string) error {
		return c.RestartNodes(ctx, CopyDisk, target)
	},
	End: func(ctx context.Context, c *Cluster, target string) error {
		return c.RestartNodes(ctx, RestoreDisk, target)
	},
}

// FullDisk leaves a node only the space that it frees itself, as if another program had filled its file system.
var FullDisk = Fault{
	Begin: func(_ context.Context, c *Cluster, target string) error {
		node, err := c.nodes.GetNode(target)
		if err != nil {
			return err
		}
		allocatedBytes, err := devcluster.MeasureDirectory(node.DataDirectory)
		return errors.Join(err, c.SetConditions(inject.Process{DiskSize: allocatedBytes}, target))
	},
	End: clearConditions,
}

// Drain moves partitions off a block server, and then makes it active again.
var Drain = Fault{
	Begin: newStateChange(protocol.ServerState_SERVER_STATE_DRAINING),
	End:   newStateChange(protocol.ServerState_SERVER_STATE_ACTIVE),
}

func newStateChange(state protocol.ServerState) func(context.Context, *Cluster, string) error {
	return func(ctx context.Context, c *Cluster, target string) error {
		// The request is idempotent, so an unknown outcome may be retried.
		return c.WaitUntil(ctx, func(ctx context.Context) error {
			_, err := catalogclient.Call(ctx, c.Admin.Catalog, protocol.SetServerState, &protocol.SetServerStateRequest{
				Name: target, State: state,
			})
			return err
		})
	}
}

// A commit is in flight for about a millisecond, so an abrupt fault rarely interrupts one. The next faults first
// slow commits down for slowdownTime.
const (
	slowdownTime  = time.Second
	slowdownDelay = 100 * time.Millisecond
)

// StalledCatalog stalls the disks of all catalog replicas, which leaves commits appended and unanswered.
// It ignores its target.
var StalledCatalog = Fault{
	Begin: func(ctx context.Context, c *Cluster, _ string) error {
		names := c.ListNames(devcluster.RoleCatalog)
		return errors.Join(c.SetConditions(inject.Process{SyncDelay: slowdownDelay}, names...), Sleep(ctx, slowdownTime),
			c.SetConditions(inject.Process{IsDiskStalled: true}, names...))
	},
	End: NewCatalogCondition(inject.Process{}).End,
}

// DelayedCrash kills a process while its requests and their responses are in transit.
var DelayedCrash = Fault{
	Begin: func(ctx context.Context, c *Cluster, target string) error {
		return errors.Join(c.SetConditions(inject.Process{NetworkDelay: slowdownDelay}, target), Sleep(ctx, slowdownTime),
			c.KillNodes(ctx, nil, target), clearConditions(ctx, c, target))
	},
	End: NewCrash(nil).End,
}

// DelayedPartition instead cuts the process off from the catalog and the proxies.
var DelayedPartition = Fault{
	Begin: func(ctx context.Context, c *Cluster, target string) error {
		return errors.Join(c.SetConditions(inject.Process{NetworkDelay: slowdownDelay}, target), Sleep(ctx, slowdownTime),
			NewPartition(c.ListNames(devcluster.RoleCatalog, devcluster.RoleProxy)).Begin(ctx, c, target))
	},
	End: clearConditions,
}
