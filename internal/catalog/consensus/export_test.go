package consensus

import (
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// WrapQueryMutex makes queries lock the engine through the result of wrap.
func (r *Replica) WrapQueryMutex(wrap func(sync.Locker) sync.Locker) {
	r.queryLock.queryMutex.Lock()
	defer r.queryLock.queryMutex.Unlock()
	r.queryLock.engineMutex = wrap(&r.mutex)
}

// ListReplicas calls the handler of ListCatalogReplicas.
func (r *Replica) ListReplicas() *protocol.CatalogReplicaList {
	list, _ := r.listReplicas(context.Background(), nil)
	return list
}
