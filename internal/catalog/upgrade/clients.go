package upgrade

import (
	"context"
	"maps"
	"strings"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// minimumPruneCount is the smallest number of entries at which those of ended leases are deleted.
const minimumPruneCount = 1024

// ClientRegistry remembers the program behind each lease that this process has granted or renewed. A lease belongs to
// one process, so an entry stays true across changes of leader.
type ClientRegistry struct {
	database *state.Database

	mutex      sync.Mutex
	callers    map[block.LeaseID]feature.Caller
	pruneCount int
}

func newClientRegistry(database *state.Database) *ClientRegistry {
	return &ClientRegistry{database: database, callers: map[block.LeaseID]feature.Caller{}, pruneCount: minimumPruneCount}
}

// ObserveLease records that the caller of ctx holds lease, which this replica has applied.
func (r *ClientRegistry) ObserveLease(ctx context.Context, lease block.LeaseID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.callers[lease] = feature.GetCaller(ctx)
	if len(r.callers) >= r.pruneCount {
		_ = r.database.ReadLocal(r.pruneEndedLeases) // After an error, nothing is pruned.
	}
}

func (r *ClientRegistry) pruneEndedLeases(reader state.Reader) error {
	users := maps.Collect(namespace.ScanLeaseUsers(reader))
	maps.DeleteFunc(r.callers, func(lease block.LeaseID, _ feature.Caller) bool {
		_, isLive := users[lease]
		return !isLive
	})
	r.pruneCount = minimumPruneCount + 2*len(users)
	return nil
}

// listClients describes every live lease but those of nodes, whose programs are surveyed.
func (r *ClientRegistry) listClients(reader state.Reader) (clients []*protocol.ProgramStatus) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	nodePrefix := rpc.Peer{Role: rpc.RoleServer}.GetPrincipal()
	for lease, user := range namespace.ScanLeaseUsers(reader) {
		if caller := r.callers[lease]; !strings.HasPrefix(user, nodePrefix) {
			clients = append(clients, &protocol.ProgramStatus{
				Name: user, Address: caller.Host, Lease: uint64(lease),
				Release: caller.Release, SupportedLevel: uint32(caller.SupportedLevel),
			})
		}
	}
	return clients
}
