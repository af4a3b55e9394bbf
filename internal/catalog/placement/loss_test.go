package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// newRecordingHarness returns five servers with two stores each, whose records the leader has written.
func newRecordingHarness(t *testing.T) *harness {
	h := newHarness(t, 5, 2)
	require.NoError(t, h.options.Database.RaiseLevel(t.Context(), feature.Level3))
	for _, request := range h.requests {
		request.Usage[0].Directory, request.Usage[1].Directory = "first", "second"
	}
	h.runFor(5*time.Second, h.requests)
	return h
}

// listPartitionsWithout returns all partitions, and those that list none of stores.
func (h *harness) listPartitionsWithout(stores ...*protocol.StoreUsage) (all, others []uint32) {
	for _, partition := range h.clusterMap.partitions {
		isListed := func(store *protocol.StoreUsage) bool { return slices.Contains(listStores(partition.row), store.Store) }
		if all = append(all, partition.row.Id); !slices.ContainsFunc(stores, isListed) {
			others = append(others, partition.row.Id)
		}
	}
	require.NotEmpty(h.t, others)
	return all, others
}

// failSecondStore changes request as a server does whose second store has gone offline.
func failSecondStore(request *protocol.ServerHeartbeatRequest) {
	request.StoreErrors, request.FailedDirectories = []string{"offline"}, []string{"second"}
	request.Registration.Stores, request.Usage = request.Registration.Stores[:1], request.Usage[:1]
}

func TestFailedStoreDefersOnlyTheLossOfItsOwnPartitions(t *testing.T) {
	h := newRecordingHarness(t)
	all, expected := h.listPartitionsWithout(h.requests[0].Usage[1])
	failSecondStore(h.requests[0])
	h.runFor(10*time.Second, h.requests)
	require.True(t, h.getStatus().Healthy)
	require.Equal(t, expected, h.filterLostBlockPartitions(all))

	h.requests[0].StoreErrors, h.requests[0].FailedDirectories = nil, nil
	h.runFor(time.Second, h.requests)
	require.Equal(t, all, h.filterLostBlockPartitions(all))
}

func TestNewLeaderKnowsThePartitionsOfAStoppedServer(t *testing.T) {
	h := newRecordingHarness(t)
	_, withoutFailedStore := h.listPartitionsWithout(h.requests[0].Usage[1])
	failSecondStore(h.requests[0])
	h.runFor(10*time.Second, h.requests)
	all, expected := h.listPartitionsWithout(h.requests[0].Usage[0])
	expected = slices.DeleteFunc(expected, func(id uint32) bool { return !slices.Contains(withoutFailedStore, id) })
	h.changeLeader(h.requests[1:])
	require.Equal(t, expected, h.filterLostBlockPartitions(all))
}

func (h *harness) changeLeader(running []*protocol.ServerHeartbeatRequest) {
	h.endTerm()
	for _, request := range running {
		request.MapVersion = 0
	}
	h.runFor(10*time.Second, running)
}

func TestStoreWhoseCopiesMayBeUnlistedDefersEveryLoss(t *testing.T) {
	for name, changeStore := range map[string]func(*harness){
		"restarted": func(h *harness) {
			h.requests[0].Registration.Stores[1].BootId++
			h.sendHeartbeats()
		},
		"catalog restored": func(h *harness) {
			restore := state.NewCommand[protocol.Empty, protocol.Empty](250, "Restore")
			restore.Register(h.machine, func(tx *state.Tx, _ *protocol.Empty) (*protocol.Empty, error) {
				SkipEras(tx, 1)
				return &protocol.Empty{}, nil
			})
			h.applyProposals(newProposal(restore, &protocol.Empty{}))
		},
	} {
		for _, isStopped := range []bool{false, true} {
			h := newRecordingHarness(t)
			all, _ := h.listPartitionsWithout()
			if changeStore(h); isStopped {
				h.changeLeader(h.requests[1:])
			} else {
				failSecondStore(h.requests[0])
				h.sendHeartbeats()
				h.runFor(10*time.Second, h.requests)
			}
			require.Empty(t, h.filterLostBlockPartitions(all), "%s, isStopped=%t", name, isStopped)
		}
	}
}
