package metrics

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
)

// NewBlockServerSource describes a block server and its stores.
func NewBlockServerSource(server *blockserver.Server) Source {
	return func(scrape Scrape) {
		addStores(scrape, server.Stores.ListEntries())
		repairs := server.Repair.Statistics()
		addCounter(scrape, "repair_syncs_total", "Comparisons of a partition replica with its peers.", repairs.Syncs)
		addCounter(scrape, "repair_copied_bytes_total", "Bytes copied from peers.", repairs.CopiedBytes)
		addCounter(scrape, "repair_scrubbed_bytes_total", "Bytes read and checked by scrubbing.", repairs.ScrubbedBytes)
		relays := server.Relay.GetStatistics()
		addCounter(scrape, "relay_redirects_total", "Readers of hot blocks that were sent to a relay.", relays.RedirectCount)
		addCounter(scrape, "relay_sent_bytes_total", "Bytes sent to readers as a relay.", relays.RelayedBytes)
		marks := server.Collector.Statistics()
		addCounter(scrape, "gc_marked_shards_total", "Shards marked by this server.", marks.MarkedShardCount)
		addCounter(scrape, "gc_fetched_nodes_total", "Tree nodes fetched for marking.", marks.FetchedNodeCount)
	}
}

// addStores omits the stores that are opening, which neither work nor have failed.
func addStores(scrape Scrape, entries []storeset.Entry) {
	// A directory that is configured twice has a second entry, with an error.
	entriesByDirectory := map[string]storeset.Entry{}
	for _, entry := range slices.Backward(entries) {
		entriesByDirectory[entry.Directory] = entry
	}
	for directory, entry := range entriesByDirectory {
		if !entry.IsOpening() {
			addStore(scrape.withLabels(prometheus.Labels{"directory": directory}), entry.Store)
		}
	}
}

// addStore accepts a nil localStore, for a store that has failed to open.
func addStore(scrape Scrape, localStore *store.Store) {
	isOnline := localStore != nil && localStore.Err() == nil
	addFlag(scrape, "store_online", "Whether the store works.", isOnline)
	if !isOnline {
		return
	}
	usage, work := localStore.Usage(), localStore.Statistics()
	addGauge(scrape, "store_capacity_bytes", "Capacity of the store.", usage.CapacityBytes)
	addGauge(scrape, "store_allocated_bytes", "Bytes that the store occupies.", usage.AllocatedBytes)
	addGauge(scrape, "store_free_bytes", "Bytes that uploads may still use.", usage.FreeBytes)
	addGauge(scrape, "store_live_bytes", "Total length of the stored blocks.", usage.LiveBytes)
	addGauge(scrape, "store_blocks", "Stored blocks.", usage.BlockCount)
	addGauge(scrape, "store_missing_blocks", "Blocks that wait for repair.", usage.MissingCount)
	addCounter(scrape, "store_written_bytes_total", "Bytes of uploaded and repaired blocks.", work.PutBytes)
	addCounter(scrape, "store_read_bytes_total", "Bytes of blocks read.", work.ReadBytes)
	addCounter(scrape, "store_syncs_total", "Durable writes of a group of blocks.", work.GroupSyncs)
	addCounter(scrape, "store_corrupt_blocks_total", "Blocks found damaged.", work.CorruptBlocks)
	addCounter(scrape, "store_swept_bytes_total", "Bytes freed by garbage collection.", work.SweptBytes)
	addCounter(scrape, "store_compacted_bytes_total", "Live bytes copied by compaction.", work.CompactedBytes)
	for class, queued := range localStore.GetQueue().GetStatistics() {
		addDiskClass(scrape.withLabels(prometheus.Labels{"class": diskqueue.Class(class).String()}), queued)
	}
}

func addDiskClass(scrape Scrape, class diskqueue.ClassStatistics) {
	addGauge(scrape, "disk_queued_requests", "Requests that are admitted and not finished.", class.QueuedCount)
	addGauge(scrape, "disk_queued_seconds", "Estimated disk time of the queued requests.", class.QueuedTime.Seconds())
	addCounter(scrape, "disk_busy_seconds_total", "Time during which the disk had work.", class.BusyTime.Seconds())
	addCounter(scrape, "disk_seeks_total", "Seeks charged for completed requests.", class.Completed.Seeks)
	addCounter(scrape, "disk_bytes_total", "Bytes of completed requests.", class.Completed.Bytes)
	addCounter(scrape, "disk_refused_total", "Requests refused because the disk was overloaded.", class.RefusedCount)
	addCounter(scrape, "disk_dropped_total", "Requests cancelled or expired before their turn.", class.DroppedCount)
}
