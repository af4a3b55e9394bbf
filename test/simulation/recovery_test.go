package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	// settlingTime is how long after the last fault requests may still fail.
	settlingTime = 30 * time.Minute
	// A store may use 1/slackDivisor of its capacity beyond its blocks and their overhead.
	slackDivisor = 60
	// blockOverhead covers a record header and an index row.
	blockOverhead = 256
)

// checkRecovery runs after the last fault. The clients stay connected, so an idle lease must hold back no garbage.
func (s *simulation) checkRecovery(findDivergence func() error) {
	s.control.Sleep(settlingTime)
	for _, workstation := range slices.Concat(s.clients, s.temporaryClients) {
		if workstation.operationCount > 0 {
			s.Failf("%d operations of %s have not returned %s after the last fault",
				workstation.operationCount, workstation.name, settlingTime)
		}
	}
	// The loss of the catalog's disks ends only with the operator's trust-disk.
	if remaining := s.overrideTime + settlingTime - s.Now(); remaining > 0 {
		s.control.Sleep(remaining)
	}
	for _, workstation := range s.clients {
		workstation.requireSuccess("commit", newCommitOperation((*commit).createFile))
	}
	if s.hasScheduledSnapshots {
		s.clients[0].requireSuccess("remove the scheduled snapshots", (*operation).removeScheduledSnapshots)
	}
	for err := findDivergence(); err != nil; err = findDivergence() {
		if s.Now() >= s.faultDeadline+reclamationDeadline {
			s.Failf("promise 4: %s after the last fault, %w", reclamationDeadline, err)
		}
		s.control.Sleep(min(20*time.Minute, s.faultDeadline+reclamationDeadline-s.Now()))
	}
	s.convergenceTime = s.Now() - s.faultDeadline
	reader := s.addClient()
	for _, path := range slices.Sorted(maps.Keys(s.oracle.namespace.getCurrent())) {
		reader.requireSuccess("read "+path, func(o *operation) error { return o.readFile(path, 0) })
	}
}

func (s *simulation) compareCatalogStates() {
	for _, catalog := range s.catalogs {
		if r := catalog.replica; catalog.isMember() {
			r.process.Go(func() {
				panicOnError(r.awaitEngine(context.Background(), errcode.NoQuorum, r.engine.Read))
				s.oracle.log.compareState(catalog.name, r.machine)
			})
		}
	}
	s.control.Sleep(time.Minute)
}

func (c *client) requireSuccess(description string, run func(*operation) error) {
	finished := sched.NewSignal()
	c.startOperation(func(started *operation) {
		if err := run(started); err != nil {
			c.Failf("%s cannot %s after the last fault: %w", c.name, description, err)
		}
		c.control.Notify(finished)
	})
	if !c.control.Wait(context.Background(), finished, settlingTime) {
		c.Failf("%s did not %s within %s", c.name, description, settlingTime)
	}
}

// findDivergence returns nil if the cluster is healthy, and stores and allocates only what its current files need.
func (s *simulation) findDivergence() error {
	if err := s.oracle.storage.compareWithNamespace(); err != nil {
		return err
	}
	if count := len(s.oracle.storage.damages); count > 0 {
		return fmt.Errorf("damage_count=%d is not repaired", count)
	}
	for _, server := range s.blockServers {
		for _, opened := range server.stores {
			usage := opened.Usage()
			if usage.AllocatedBytes > usage.LiveBytes*105/100+usage.BlockCount*blockOverhead+s.storeCapacity/slackDivisor {
				return fmt.Errorf("a store of %s has usage %+v", server.name, usage)
			}
		}
	}
	status, err := catalogclient.Call(context.Background(), s.operator, protocol.GetStatus, &protocol.Empty{})
	if err == nil && !status.Healthy {
		return fmt.Errorf("the status is not healthy: %v", status)
	}
	return err
}
