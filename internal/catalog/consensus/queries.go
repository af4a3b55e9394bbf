package consensus

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// queryLock lets one query at a time hold or wait for engineMutex. A contended sync.Mutex is FIFO, so each step of the
// protocol would otherwise wait for every pending query.
type queryLock struct {
	queryMutex  sync.Mutex
	engineMutex sync.Locker
}

func (l *queryLock) Lock() {
	l.queryMutex.Lock()
	l.engineMutex.Lock()
}

func (l *queryLock) Unlock() {
	l.engineMutex.Unlock()
	l.queryMutex.Unlock()
}

// sharedReplicaList is the latest response to ListCatalogReplicas, which every client calls while there is no leader.
type sharedReplicaList struct {
	// version is incremented before each computation of list.
	version atomic.Uint64

	mutex sync.Mutex // guards list
	list  *protocol.CatalogReplicaList
}

// listReplicas returns a list that was computed after the call began. Concurrent calls share it, so it is immutable.
func (r *Replica) listReplicas(context.Context, *protocol.Empty) (*protocol.CatalogReplicaList, error) {
	shared := &r.replicaList
	staleVersion := shared.version.Load()
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.version.Load() == staleVersion {
		r.queryLock.Lock()
		defer r.queryLock.Unlock()
		shared.version.Add(1)
		shared.list = r.node.ListReplicas()
	}
	return shared.list, nil
}
