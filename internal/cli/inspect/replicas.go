package inspect

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/network/breaker"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// replicaChecker asks specific replicas about a block. A client's read would hide a damaged copy behind an intact one.
type replicaChecker struct {
	options VerifyOptions
	servers *breaker.Breaker
	// routes maps block.PartitionID to *protocol.Route.
	routes sync.Map
	// catalogError is the first failure to fetch a route. It ends the check, and invalidates every result.
	catalogError atomic.Pointer[error]
}

// replicaCall sends request to the server at address.
type replicaCall func(ctx context.Context, address string, request *protocol.GetBlockRequest) error

// checkBlock has the servers verify their stored copies, which transfers no content. A server
// queues a damaged copy for repair.
func (c *replicaChecker) checkBlock(ctx context.Context, selection block.Selection) Damage {
	isReadable, err := c.askReplicas(ctx, selection, c.options.CheckData,
		func(ctx context.Context, address string, request *protocol.GetBlockRequest) error {
			_, err := protocol.CheckBlock.Call(ctx, c.options.Caller, address, request)
			return err
		})
	switch {
	case !isReadable:
		return newUnreadable(err)
	case err != nil:
		return Damage{DegradedBlockCount: 1, Reason: err.Error()}
	}
	return Damage{}
}

// LoadNode implements tree.Loader.
func (c *replicaChecker) LoadNode(
	ctx context.Context, family block.FamilyID, pointer block.Pointer,
) (tree.Node, error) {
	var content []byte
	_, err := c.askReplicas(ctx, block.SelectBlock(family, pointer), false, func(
		ctx context.Context, address string, request *protocol.GetBlockRequest,
	) error {
		_, payload, err := protocol.GetBlock.CallWithPayload(ctx, c.options.Caller, address, request, nil)
		if err != nil {
			return err
		}
		if payload != nil {
			content = payload.Bytes
		}
		return pointer.Verify(content)
	})
	if err != nil {
		return tree.Node{}, err
	}
	return tree.DecodeNode(content)
}

// askReplicas reports whether call succeeded on some replica. It returns an error if none did or, with requireAll, if
// fewer than three did. Only a failure under a fresh route counts, because repair may have moved the partition.
func (c *replicaChecker) askReplicas(
	ctx context.Context, selection block.Selection, requireAll bool, call replicaCall,
) (isReadable bool, err error) {
	id := selection.GetKey().ID
	askReplica := func(replica *protocol.Replica) error {
		request := protocol.NewGetBlockRequest(replica.Store, selection)
		err := c.servers.CallServer(ctx, replica.Address, func(ctx context.Context) error {
			return call(ctx, replica.Address, request)
		})
		if err != nil {
			return fmt.Errorf("block %s on %s: %w", id, replica.Address, err)
		}
		return nil
	}
	if cached, ok := c.routes.Load(id.Partition); ok {
		if _, err := askRoute(cached.(*protocol.Route), requireAll, askReplica); err == nil {
			return true, nil
		}
	}
	return askCurrentRoute(func() (*protocol.Route, error) { return c.refreshRoute(ctx, id.Partition) },
		requireAll, askReplica)
}

// askCurrentRoute repeats askRoute if it has failed and the route has changed meanwhile. A move may have ended between
// the answers of the new member and the former one.
func askCurrentRoute(
	fetchRoute func() (*protocol.Route, error), requireAll bool, askReplica func(*protocol.Replica) error,
) (isReadable bool, err error) {
	var previous *protocol.Route
	for {
		route, fetchError := fetchRoute()
		if fetchError != nil || proto.Equal(route, previous) {
			return isReadable, cmp.Or(err, fetchError)
		}
		if isReadable, err = askRoute(route, requireAll, askReplica); err == nil {
			return isReadable, nil
		}
		previous = route
	}
}

// askRoute also counts the copies of former members, which hold the third one while a partition moves.
func askRoute(
	route *protocol.Route, requireAll bool, askReplica func(*protocol.Replica) error,
) (isReadable bool, err error) {
	if len(route.Members) < block.ReplicaCount {
		err = fmt.Errorf("partition %d has %d of its %d members", route.Partition, len(route.Members), block.ReplicaCount)
	}
	copyCount := 0
	for _, replica := range slices.Concat(route.Members, route.FormerMembers) {
		if replicaError := askReplica(replica); replicaError != nil {
			err = cmp.Or(err, replicaError)
			continue
		}
		copyCount++
		if !requireAll || copyCount == block.ReplicaCount {
			return true, nil
		}
	}
	return copyCount > 0, err
}

func (c *replicaChecker) refreshRoute(ctx context.Context, partition block.PartitionID) (*protocol.Route, error) {
	request := &protocol.GetRoutesRequest{Partitions: []uint32{uint32(partition)}}
	response, err := catalogclient.Call(ctx, c.options.Catalog, protocol.GetRoutes, request)
	if err != nil {
		c.catalogError.CompareAndSwap(nil, &err)
		return nil, err
	}
	for _, route := range response.Routes {
		if block.PartitionID(route.Partition) == partition {
			c.routes.Store(partition, route)
			return route, nil
		}
	}
	return nil, errcode.Corrupt.Errorf("partition %d is not in the cluster map", partition)
}
