package simulation

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// healthDelay is how long the status may lag behind, when nodes are checked every productionCheckInterval.
	healthDelay             = 30 * time.Second
	productionCheckInterval = 2 * time.Second
	healthSampleInterval    = 10 * time.Minute
	probePath               = "/probe"
	probeDefect             = "a new client cannot publish and read"
	// backlogDelay is how long a leader observes a server's backlog of sweeps before it reports that.
	backlogDelay = 20 * time.Second
)

// getHealthDelay scales healthDelay to the run's pollInterval.
func (s *simulation) getHealthDelay() time.Duration {
	return max(healthDelay, healthDelay/productionCheckInterval*s.pollInterval)
}

// fetchStatus asks the leader once. It returns nil if that fails.
func (s *simulation) fetchStatus() *protocol.ClusterStatus {
	caller := s.network.NewCaller(s.control, rpc.Peer{Name: s.control.Name, Role: rpc.RoleAdmin})
	ctx, cancel := s.control.WithTimeout(context.Background(), time.Second)
	defer cancel()
	status, err := protocol.GetStatus.Call(ctx, caller, s.oracle.log.leaders[s.oracle.log.highestTerm], nil)
	if err != nil {
		return nil
	}
	return status
}

// superviseHealth fails the run if the status is healthy beside a defect that is older than getHealthDelay.
func (s *simulation) superviseHealth() {
	var startTimes map[string]time.Duration
	var probeError error
	var wasExcused bool
	for {
		s.control.Sleep(healthSampleInterval)
		missingCopies, defects := s.sampleMissingCopies(), s.listOverdueGarbage()
		slices.Sort(defects)
		mayProbe := func() bool { return s.Now() < s.faultDeadline }
		status, hasFailedProbe := s.fetchStatus(), probeError != nil
		if status.GetHealthy() && len(missingCopies) > 0 {
			s.Failf("the status is healthy, but %s; alerts=%v", missingCopies[0], status.Alerts)
		}
		if probeError = nil; status.GetHealthy() && mayProbe() && (hasFailedProbe || s.DrawBool(0.15)) {
			// The status cannot know of a rule that affects only clients, so the probe is exempt from the rules.
			if err := s.probeCluster(true); err != nil && mayProbe() {
				probeError, defects, status = err, append(defects, probeDefect), s.fetchStatus()
			}
		}
		current := map[string]time.Duration{}
		// A new leader learns of overdue garbage from two polls, which take at most healthDelay in production.
		isLeaderNew := !wasExcused && s.Now()-s.oracle.log.electionTime < 2*s.pollInterval+backlogDelay
		// Repeated elections excuse no two consecutive samples.
		wasExcused = isLeaderNew && status.GetHealthy() && len(defects) > 0
		for _, defect := range defects {
			current[defect] = cmp.Or(startTimes[defect], s.Now())
			isKnowable := defect == probeDefect || !isLeaderNew
			if isKnowable && startTimes[defect] != 0 && status.GetHealthy() && s.Now()-current[defect] > s.getHealthDelay() {
				s.Failf("the status is healthy, but since time=%s %s; probe_error=%v alerts=%v",
					current[defect], defect, probeError, status.Alerts)
			}
		}
		startTimes = current
	}
}

// listOverdueGarbage describes the servers that hold garbage past its deadline, unless the collector is paused.
func (s *simulation) listOverdueGarbage() (defects []string) {
	oldestTime := s.Now() - reclamationDeadline + getSettings().GracePeriod
	if oldestTime <= 0 || readReference(s.oracle.reference, gc.IsRestorePending) {
		return nil
	}
	s.oracle.protection.refresh()
	for key, record := range s.oracle.protection.blocks {
		for _, server := range s.blockServers {
			if record.retainUntil > 0 && record.retainUntil < oldestTime && server.hasOnlineCopy(key) {
				defects = append(defects, fmt.Sprintf("%s holds garbage block %s past its deadline", server.name, key))
			}
		}
	}
	return defects
}

func (b *blockServer) hasOnlineCopy(key block.Key) bool {
	for index, view := range b.views {
		if view.holdsBlock(key) && b.stores[index].Err() == nil {
			return b.process.IsRunning()
		}
	}
	return false
}

// probeCluster has a new client publish a file and read it.
func (s *simulation) probeCluster(isExempt bool) (err error) {
	finished := sched.NewSignal()
	s.runTemporaryClient(func(o *operation) {
		defer s.control.Notify(finished)
		if isExempt {
			s.network.ExemptHost = o.process.Name
		}
		if err = o.publishProbe(); err == nil {
			o.hotPath = probePath
			err = o.readFirstBlock()
		}
		o.checkError(err)
	})
	s.control.Wait(context.Background(), finished, sched.NoTimeout)
	s.countEventIf(err == nil, eventProbeSucceeded)
	return err
}

func (o *operation) publishProbe() error {
	c, err := o.beginCommit()
	if err != nil {
		return err
	}
	defer c.transaction.Abort()
	content := bytes.Repeat([]byte{byte(len(o.temporaryClients)) | 1}, blockSize)
	if err := c.createFileWithEdits(probePath, []edit{{0, content}}); err != nil {
		return err
	}
	return c.commitOnce()
}
