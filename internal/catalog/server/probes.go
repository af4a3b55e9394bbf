package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	probeInterval = 3 * time.Second
	// maxCommitLatency lets a new client open a lease and commit within its default timeout.
	maxCommitLatency = 10 * time.Second
)

// followTerms keeps s.term current, and runs the leader's probes, until ctx ends.
func (s *Server) followTerms(ctx context.Context) {
	for {
		term, err := s.log.WaitForLeadership(ctx)
		if err != nil {
			return
		}
		s.term.Store(&term)
		sched.RunAll(term, s.scheduler, s.probeLog, s.probeSilentReplicas, s.surveyLateServers)
	}
}

func (s *Server) surveyLateServers(ctx context.Context) {
	client := backup.Client{Caller: s.options.Caller, Timeout: probeInterval}
	cluster := backup.Cluster{Scheduler: s.scheduler, Machine: s.options.Machine, Client: client}
	cluster.SurveyLateServers(ctx, s.Database, max(time.Second, s.options.PollInterval))
}

func (s *Server) waitForProbe(ctx context.Context) bool {
	return sched.Sleep(ctx, s.scheduler, max(probeInterval, s.options.PollInterval)) == nil
}

// probeLog commits empty entries. That detects every cause of a log that is stopped or too slow.
func (s *Server) probeLog(ctx context.Context) {
	defer s.probeStartTime.Store(nil)
	for s.waitForProbe(ctx) {
		startTime := s.scheduler.Now()
		s.probeStartTime.CompareAndSwap(nil, &startTime)
		if _, err := s.log.Propose(ctx, nil); err == nil && s.scheduler.Now()-startTime <= maxCommitLatency {
			s.probeStartTime.Store(nil)
		}
	}
}

// probeSilentReplicas finds the replicas that take no part in consensus, because they wait for space to start.
func (s *Server) probeSilentReplicas(ctx context.Context) {
	defer s.startupAlerts.Store(nil)
	for s.waitForProbe(ctx) {
		var status protocol.ClusterStatus
		s.log.ReportStatus(&status)
		alerts := map[string]*protocol.Alert{}
		for _, replica := range slices.DeleteFunc(status.Nodes, (*protocol.NodeStatus).GetUp) {
			callContext, cancel := s.scheduler.WithTimeout(ctx, probeInterval)
			own, _ := protocol.GetReplicaStatus.Call(callContext, s.options.Caller, replica.Address, &protocol.Empty{})
			if cancel(); len(own.GetAlerts()) == 1 && own.Alerts[0].Name == "catalog_disk_full" {
				alerts[replica.Address] = own.Alerts[0]
			}
		}
		s.startupAlerts.Store(&alerts)
	}
}

func (s *Server) reportProbes(status *protocol.ClusterStatus) {
	if alerts := s.startupAlerts.Load(); alerts != nil {
		for address, replacement := range *alerts {
			for index, alert := range status.Alerts {
				if alert.Name == "catalog_replica_down" && strings.Contains(alert.Message, " "+address+" ") {
					status.Alerts[index] = replacement
				}
			}
		}
	}
	if startTime := s.probeStartTime.Load(); startTime != nil && s.scheduler.Now()-*startTime > maxCommitLatency {
		status.Alerts = append(status.Alerts, &protocol.Alert{
			Name: "commits_stalled", Critical: true,
			Message: fmt.Sprintf("commits on catalog leader %s fail or take over %s", s.name,
				units.FormatDuration(maxCommitLatency)),
			Remedy: "check the free space and the latency of the catalog replicas' disks, their links and their load",
		})
	}
}
