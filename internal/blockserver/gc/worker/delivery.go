package worker

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/shardresult"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/breaker"
)

// delivery streams one attempt's results to the servers while the shard is being marked.
type delivery struct {
	worker     *Worker
	pacer      *callPacer
	recipients []*recipient
}

type recipient struct {
	address string
	// partitions is fixed before the first key is sent. A partition that the server gained later would lack the keys
	// sent until then, so the result must not cover it.
	partitions []block.PartitionID
	encoder    shardresult.Encoder
	// hasFailed ends the result without a trailer. The server then catches up in a later cycle.
	hasFailed bool
}

func newDelivery(worker *Worker, servers *breaker.Breaker, pacer *callPacer, shard *protocol.ShardID) *delivery {
	results := &delivery{worker: worker, pacer: pacer}
	attempt, partitions := worker.options.Scheduler.Uint64(), worker.routes.groupByServer()
	for _, address := range slices.Sorted(maps.Keys(partitions)) {
		sendChunk := func(ctx context.Context, chunk []byte) error {
			return servers.CallServer(ctx, address, func(ctx context.Context) error {
				_, _, err := protocol.DeliverChunk.CallWithPayload(ctx, worker.options.Caller, address,
					&protocol.Empty{}, [][]byte{chunk})
				return err
			})
		}
		results.recipients = append(results.recipients, &recipient{
			address:    address,
			partitions: partitions[address],
			encoder: shardresult.Encoder{
				Shard: shard, Attempt: attempt, MaxChunkSize: worker.options.MaxChunkSize, Send: sendChunk,
			},
		})
	}
	return results
}

// SendKeys sends each server the keys of its partitions.
func (d *delivery) SendKeys(ctx context.Context, keys []block.Key) error {
	return d.sendToRecipients(ctx, func(server *recipient) error {
		return server.encoder.WriteKeys(ctx, selectKeys(keys, server.partitions), nil)
	})
}

// completeResults sends the last keys with the trailers. A shard with few keys costs one message for each server.
func (d *delivery) completeResults(
	ctx context.Context, keys []block.Key, marked []block.FamilyID, skipped []*protocol.SkippedFamily,
) error {
	var skippedFamilies []block.FamilyID
	for _, entry := range skipped {
		skippedFamilies = appendFamilies(skippedFamilies, entry.Family)
	}
	return d.sendToRecipients(ctx, func(server *recipient) error {
		coverage := &shardresult.Coverage{Partitions: server.partitions, Marked: marked, Skipped: skippedFamilies}
		return server.encoder.WriteKeys(ctx, selectKeys(keys, server.partitions), coverage)
	})
}

// sendToRecipients fails only if ctx ends: a cycle never waits for a server.
func (d *delivery) sendToRecipients(ctx context.Context, send func(*recipient) error) error {
	group := sched.NewGroup(d.worker.options.Scheduler, maxConcurrentCalls)
	for _, server := range d.recipients {
		if server.hasFailed {
			continue
		}
		d.pacer.waitForTurn(ctx, deliveryByteCost)
		group.Go(func() error {
			if err := send(server); err != nil {
				server.hasFailed = true
				d.worker.options.Logger.Debug("shard result was not delivered", "address", server.address, "error", err)
			}
			return ctx.Err()
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// addFailedAddresses adds the servers that have no complete result to addresses, whatever the error was.
func (d *delivery) addFailedAddresses(addresses []string) []string {
	for _, server := range d.recipients {
		if server.hasFailed && !slices.Contains(addresses, server.address) {
			addresses = append(addresses, server.address)
		}
	}
	return addresses
}

// coversEveryPartition reports whether each partition has a holder with a complete result.
func (d *delivery) coversEveryPartition() bool {
	isCovered := map[block.PartitionID]bool{}
	for _, server := range d.recipients {
		for _, partition := range server.partitions {
			isCovered[partition] = isCovered[partition] || !server.hasFailed
		}
	}
	return !slices.Contains(slices.Collect(maps.Values(isCovered)), false)
}

// selectKeys returns those of the sorted keys that are in one of the sorted partitions.
func selectKeys(keys []block.Key, partitions []block.PartitionID) []block.Key {
	var ranges [][]block.Key
	for _, partition := range partitions {
		start := sort.Search(len(keys), func(index int) bool { return keys[index].Partition >= partition })
		end := sort.Search(len(keys), func(index int) bool { return keys[index].Partition > partition })
		ranges = append(ranges, keys[start:end])
		keys = keys[end:]
	}
	return slices.Concat(ranges...)
}
