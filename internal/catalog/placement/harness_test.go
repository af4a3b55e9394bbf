package placement

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

// harness drives a Service step by step with scripted heartbeats. Package repair tests it with real block servers.
type harness struct {
	*Service
	sched.Scheduler
	t       testing.TB
	now     time.Duration
	machine *state.Machine
	// requests has each server's next heartbeat.
	requests []*protocol.ServerHeartbeatRequest
}

func (h *harness) Now() time.Duration { return h.now }

// newHarness returns a healthy cluster with all of its partitions.
func newHarness(t testing.TB, serverCount, storesPerServer int) *harness {
	h := newUnstartedHarness(t, serverCount, storesPerServer)
	h.sendHeartbeats()
	for end := h.now + computeGrowthPeriod(serverCount); h.now < end; h.sendHeartbeats() {
		h.now = min(h.now+h.detector.getTimeout(), end)
	}
	h.runPass()
	h.sendHeartbeats()
	require.True(t, h.getStatus().Healthy)
	return h
}

func newUnstartedHarness(t testing.TB, serverCount, storesPerServer int) *harness {
	logger := slog.New(slog.DiscardHandler)
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state", Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	RegisterCommands(machine)
	h := &harness{t: t, Scheduler: sched.System, machine: machine}
	h.Service = NewService(Options{
		ListFaultDurations: func() map[string]time.Duration { return nil },
		Scheduler:          h, Database: state.NewDatabase(machine, state.NewLocalLog(machine)), Logger: logger,
		GetSettings:           func(state.Reader) settings.Settings { return settings.Default() },
		GetReleasedSweepState: func(state.Reader) frontier.SweepState { return frontier.SweepState{} },
	})
	for index := range serverCount {
		h.requests = append(h.requests, newHeartbeat(index, storesPerServer))
	}
	return h
}

func newHeartbeat(serverIndex, storeCount int) *protocol.ServerHeartbeatRequest {
	name := fmt.Sprint("server-", serverIndex)
	registration := &protocol.ServerRegistration{
		Name: name, Address: name, Machine: name, Rack: fmt.Sprint("rack-", serverIndex/40),
	}
	request := &protocol.ServerHeartbeatRequest{Incarnation: 1, Registration: registration}
	for index := range storeCount {
		id := uint64(1 + serverIndex*storeCount + index)
		registration.Stores = append(registration.Stores, &protocol.ServerRegistration_Store{Id: id, BootId: 1})
		request.Usage = append(request.Usage, &protocol.StoreUsage{Store: id, CapacityBytes: 1 << 40, FreeBytes: 1 << 40})
	}
	return request
}

// sendHeartbeats sends two heartbeats for each server, which reports every membership that it receives as synced.
// The server also answers a ping.
func (h *harness) sendHeartbeats() {
	for _, request := range h.requests {
		for range 2 {
			request.Sequence++
			response, err := h.handleHeartbeat(h.t.Context(), request)
			require.NoError(h.t, err)
			request.Session, request.MapVersion, request.Reports = response.Session, response.MapVersion, nil
			if server := h.clusterMap.serversByName[request.Registration.Name]; server != nil {
				server.probe.answeredSendTime = new(h.now)
			}
			for _, assignment := range response.Assignments {
				request.Reports = append(request.Reports, &protocol.PartitionReport{
					Store: assignment.Store, Partition: assignment.Partition, HasCopy: true, WritableGeneration: assignment.Generation,
					Sync: &protocol.SyncResult{Generation: assignment.Generation, SyncRound: assignment.SyncRound},
				})
			}
		}
	}
}

func (h *harness) planProposals() []proposal {
	proposals, err := h.planPass()
	require.NoError(h.t, err)
	return proposals
}

func (h *harness) applyProposals(proposals ...proposal) {
	for _, propose := range proposals {
		require.NoError(h.t, propose(h.t.Context(), h.options.Database))
	}
	require.NoError(h.t, h.readLocalMap(func(state.Reader) error { return nil }))
}

func (h *harness) runPass() { h.applyProposals(h.planProposals()...) }

func (h *harness) getStatus() *protocol.ClusterStatus {
	status := &protocol.ClusterStatus{Healthy: true}
	require.NoError(h.t, h.options.Database.ReadLocal(func(reader state.Reader) error {
		h.ReportStatus(reader, status)
		return nil
	}))
	return status
}
