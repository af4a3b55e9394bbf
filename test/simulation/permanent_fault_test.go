package simulation

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// TestPermanentFault requires that publishing, reclamation and repair continue beside a fault that never ends.
func TestPermanentFault(t *testing.T) {
	permanentFaults := listPermanentFaults()
	for _, injected := range permanentFaults {
		for seed := *firstSeed; seed <= *firstSeed+*seedCount/uint64(len(permanentFaults)); seed++ {
			t.Run(fmt.Sprint(injected.name, "/", seed), func(t *testing.T) {
				t.Parallel()
				s := newSimulation(seed, getLogOutput())
				// With one version in each shard, every server marks in every cycle, as in a large cluster.
				s.maxShardVersions, s.faultDeadline = 1, 6*time.Hour
				s.initialLevel, s.foundingCatalogCount, s.initialProxyCount = feature.SupportedLevel, 3, injected.proxyCount
				run, err := s.runScenario(func() { s.runWithPermanentFault(injected) })
				require.NoError(t, err)
				require.Positive(t, run.eventCounts[eventBlockFreed])
			})
		}
	}
}

func (s *simulation) runWithPermanentFault(injected permanentFault) {
	s.startCluster(6)
	var node string
	sched.RunAll(context.Background(), s.control, s.runWorkload, func(context.Context) {
		s.control.Sleep(s.DrawDuration(time.Hour, 2*time.Hour))
		node = s.injectPermanentFault(injected, 20*time.Minute)
		s.control.Sleep(s.DrawDuration(time.Second, time.Hour))
		damaged := s.blockServers[2+s.Random.IntN(4)]
		s.oracle.storage.beginDamage(damaged.name)
		(&fault{simulation: s}).emptyDisk(damaged)
	})
	s.checkRecovery(func() error { return s.findDivergenceBesideFault(injected, node) })
	s.endPermanentFault()
	s.control.Sleep(settlingTime)
	s.compareCatalogStates()
}

// findDivergenceBesideFault returns nil if every block is repaired and only node stores garbage.
func (s *simulation) findDivergenceBesideFault(injected permanentFault, node string) error {
	storage := s.oracle.storage
	status, err := catalogclient.Call(context.Background(), s.operator, protocol.GetStatus, &protocol.Empty{})
	if err != nil {
		return err
	}
	if injected.isAlerted && !reportsFault(status, node) {
		s.Failf("the status does not report the fault of %s: %v", node, status)
	}
	reachable := storage.listReachableKeys()
	for key := range reachable {
		if holders := storage.listHolders(key); len(holders) < block.ReplicaCount {
			if status.Healthy {
				s.Failf("the status is healthy, and reachable block %s is on %v", key, holders)
			}
			return fmt.Errorf("reachable block %s is on %v", key, holders)
		}
	}
	return storage.findGarbage(reachable, node)
}

// reportsFault reports whether status is unhealthy, and has an alert that names node.
func reportsFault(status *protocol.ClusterStatus, node string) bool {
	return !status.GetHealthy() && slices.ContainsFunc(status.GetAlerts(), func(alert *protocol.Alert) bool {
		return strings.Contains(alert.Message, node)
	})
}

// It is off because some faults raise no alert (recorded-90).
var requiresEveryAlert = flag.Bool("require-every-alert", false, "require an alert for every permanent fault")

// TestStatusFollowsAFault runs with the production timers.
func TestStatusFollowsAFault(t *testing.T) {
	for _, injected := range listPermanentFaults() {
		t.Run(injected.name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(*firstSeed, getLogOutput())
			s.initialLevel, s.foundingCatalogCount, s.pollInterval, s.faultDeadline = feature.SupportedLevel, 3, 0, 0
			s.initialProxyCount = injected.proxyCount
			_, err := s.runScenario(func() { s.checkStatusAroundFault(injected) })
			require.NoError(t, err)
		})
	}
}

func (s *simulation) checkStatusAroundFault(injected permanentFault) {
	s.startCluster(6)
	s.waitForStatus("healthy", (*protocol.ClusterStatus).GetHealthy)
	s.control.Sleep(s.DrawDuration(2*time.Second, 10*time.Second))
	node, isEnded := s.injectPermanentFault(injected, 4*time.Second), false
	sched.RunAll(context.Background(), s.control, func(context.Context) {
		for count := 0; count < 5 || !isEnded; count++ {
			if err := s.probeCluster(false); err != nil {
				s.Failf("a new client failed beside the fault of %s: %w", node, err)
			}
			s.control.Sleep(time.Second)
		}
	}, func(context.Context) {
		if injected.isAlertedBesideProbes() || *requiresEveryAlert {
			s.waitForStatus("reporting "+node, func(status *protocol.ClusterStatus) bool { return reportsFault(status, node) })
		}
		isEnded = true
	})
	s.endPermanentFault()
	s.waitForStatus("healthy again", (*protocol.ClusterStatus).GetHealthy)
}

// waitForStatus fails the run unless condition holds within healthDelay.
func (s *simulation) waitForStatus(description string, condition func(*protocol.ClusterStatus) bool) {
	startTime := s.Now()
	for status := s.fetchStatus(); !condition(status); status = s.fetchStatus() {
		if s.Now()-startTime > healthDelay {
			s.Failf("the status is not %s after %s: %v", description, healthDelay, status)
		}
		s.control.Sleep(time.Second)
	}
	s.logf("the status is %s after %s", description, s.Now()-startTime)
}
