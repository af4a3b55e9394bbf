package blockio

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// routeConfirmationTimeout bounds a put's wait for the catalog, whose outage must not stop uploads.
const routeConfirmationTimeout = time.Second

// unconfirmedRoutes are the routes of the puts that no member in contact with the catalog has acknowledged. Such
// members may have been removed unawares. Any one that has contact refuses a put of an earlier generation (R5).
type unconfirmedRoutes struct {
	mutex  sync.Mutex
	routes []*protocol.Route
	// blocks has the first block of each such put.
	blocks map[*protocol.Route][]blockKey
}

func (u *unconfirmedRoutes) listRoutes() []*protocol.Route {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Clip(u.routes)
}

func (u *unconfirmedRoutes) listBlocks(route *protocol.Route) []blockKey {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Clip(u.blocks[route])
}

func (u *unconfirmedRoutes) addBatch(batch *Batch) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.blocks == nil {
		u.blocks = map[*protocol.Route][]blockKey{}
	}
	if u.blocks[batch.route] == nil {
		u.routes = append(u.routes, batch.route)
	}
	u.blocks[batch.route] = append(u.blocks[batch.route], blockKey{batch.family, batch.firstPointer})
}

// confirmRoute returns a failure if the catalog has a later generation of batch.route. Without its answer, it leaves
// the check to ConfirmRoutes.
func (u *Upload) confirmRoute(ctx context.Context, batch *Batch) []putFailure {
	route := batch.route
	partition, timeout := block.PartitionID(route.Partition), routeConfirmationTimeout
	if len(u.unconfirmed.listRoutes()) > 0 {
		timeout = 0
	}
	request := u.client.routes.startRefresh(partition)
	if !u.client.scheduler.Wait(ctx, request.done, timeout) || request.err != nil {
		u.unconfirmed.addBatch(batch)
	} else if current, _ := u.client.routes.findRoute(partition); current.route.GetGeneration() > route.Generation {
		err := errcode.StaleRoute.Errorf("partition %d has generation=%d", partition, current.route.Generation)
		return []putFailure{{route: route, member: route.Members[0], err: err}}
	}
	return nil
}

// ConfirmRoutes precedes a commit. It returns errcode.Aborted if blocks of the upload or its siblings are only on
// stores that have left their partition.
func (u *Upload) ConfirmRoutes(ctx context.Context) error {
	for routes := range slices.Chunk(u.unconfirmed.listRoutes(), maxRequestLength) {
		request := &protocol.GetRoutesRequest{}
		for _, route := range routes {
			request.Partitions = append(request.Partitions, route.Partition)
		}
		response, err := catalogclient.Call(ctx, u.client.routes.catalog, protocol.GetRoutes, request)
		if err != nil {
			return err
		}
		u.client.routes.addRoutes(response.Routes...)
		isMissing := func(key blockKey) bool { return !u.HasIntactCopy(ctx, key.family, key.pointer) }
		for _, used := range routes {
			if slices.ContainsFunc(response.Routes, func(current *protocol.Route) bool { return sharesStore(used, current) }) {
				continue
			}
			// A drain also replaces every member, but copies the blocks.
			if slices.ContainsFunc(u.unconfirmed.listBlocks(used), isMissing) {
				if err := ctx.Err(); err != nil {
					return err
				}
				u.client.writable.startRefresh()
				return errcode.Aborted.Errorf(
					"the servers that stored blocks of partition %d were removed meanwhile: write the data again", used.Partition)
			}
		}
	}
	return nil
}

func sharesStore(used, current *protocol.Route) bool {
	wasUsed := func(replica *protocol.Replica) bool {
		return slices.ContainsFunc(used.Members, func(member *protocol.Replica) bool { return member.Store == replica.Store })
	}
	return used.Partition == current.Partition &&
		slices.ContainsFunc(slices.Concat(current.Members, current.FormerMembers), wasUsed)
}
