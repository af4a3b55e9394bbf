package metrics

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// statusTimeout keeps a leader without a quorum from delaying a scrape.
const statusTimeout = 2 * time.Second

// NewCatalogSource describes a catalog replica, and on the leader also the whole cluster.
func NewCatalogSource(replica *consensus.Replica, server *catalogserver.Server) Source {
	return func(scrape Scrape) {
		addConsensus(scrape, replica.Statistics())
		addLeaderCounters(scrape, server)
		preparedCount, unpreparedCount := server.Database.GetLinkCounts()
		addCounter(scrape, "staged_commits_total", "Large commits that were applied.", preparedCount+unpreparedCount)
		addCounter(scrape, "unprepared_commits_total", "Those that the applier had to execute.", unpreparedCount)
		for name, queue := range server.GetQueueStatistics() {
			addAdmission(scrape.withLabels(prometheus.Labels{"queue": name}), queue)
		}
		ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
		defer cancel()
		// The read fails on every replica but the leader.
		_ = server.Database.Read(ctx, func(reader state.Reader) error {
			addCluster(scrape, server.BuildStatus(reader))
			addRepair(scrape, server.Placement.GetRepairStatus(reader))
			addCollector(scrape, server.Collector.GetStatus(reader))
			addBackups(scrape, server.Backups.GetStatus(reader))
			addGauge(scrape, "cluster_leases", "Live client leases.", server.Catalog.Statistics().LiveLeases)
			return nil
		})
	}
}

func addConsensus(scrape Scrape, raft consensus.Statistics) {
	addFlag(scrape, "raft_leader", "Whether the replica leads.", raft.IsLeader)
	addFlag(scrape, "raft_recovering", "Whether the replica is verifying its disk.", raft.IsRecovering)
	addGauge(scrape, "raft_first_index", "Lowest log index from which a follower can catch up without a snapshot.",
		raft.DurableIndex-raft.LogEntryCount+1)
	addGauge(scrape, "raft_commit_index", "Highest log index known to be committed.", raft.CommitIndex)
	addGauge(scrape, "raft_applied_index", "Highest log index applied.", raft.AppliedIndex)
	addGauge(scrape, "raft_durable_index", "Highest log index on disk.", raft.DurableIndex)
	addCounter(scrape, "raft_leader_changes_total", "Times that the replica learned of a leader.", raft.LeaderChangeCount)
	addCounter(scrape, "raft_log_syncs_total", "Durable writes of the log.", raft.SyncCount)
	addCounter(scrape, "raft_snapshots_total", "Snapshots installed.", raft.SnapshotCount)
	addCounter(scrape, "raft_apply_seconds_total", "Time that the state machine was busy.", raft.ApplyTime.Seconds())
	addReadWaits(scrape.withLabels(prometheus.Labels{"cause": "confirmation"}), raft.ConfirmationWaits)
	addReadWaits(scrape.withLabels(prometheus.Labels{"cause": "apply"}), raft.ApplyWaits)
}

func addReadWaits(scrape Scrape, waits consensus.ReadWaits) {
	addCounter(scrape, "raft_read_waits_total", "Waits of batches of reads.", waits.Count)
	addCounter(scrape, "raft_read_slow_waits_total", "Those of 25 ms or more.", waits.SlowCount)
	addCounter(scrape, "raft_read_wait_seconds_total", "Their duration.", waits.TotalTime.Seconds())
}

func addAdmission(scrape Scrape, queue flow.Statistics) {
	addGauge(scrape, "catalog_queue_waiting_requests", "Requests that wait for admission.", queue.WaitingCount)
	addCounter(scrape, "catalog_queue_wait_seconds_total", "Time that admitted requests waited.", queue.WaitTime.Seconds())
	addCounter(scrape, "catalog_queue_shed_total", "Requests that were refused as overloaded.", queue.ShedCount)
}

// addLeaderCounters adds the counters that grow while the replica leads.
func addLeaderCounters(scrape Scrape, server *catalogserver.Server) {
	commits := server.Catalog.Statistics()
	for outcome, count := range map[string]uint64{
		"committed": commits.Commits, "conflict": commits.Conflicts, "refused": commits.OtherRefusals,
	} {
		addCounter(scrape.withLabels(prometheus.Labels{"outcome": outcome}), "commits_total", "Results of commits.", count)
	}
	addCounter(scrape, "catalog_task_rows_total", "Versions, entries and other rows that were purged.", commits.TaskRows)
	marks := server.Marks.GetStatistics()
	addGauge(scrape, "cache_marks", "Directories and users that mounts may cache.", marks.MarkCount)
	addCounter(scrape, "cache_revocations_total", "Commits that waited for the caches of mounts.", marks.DeclineCount)
	addCounter(scrape, "cache_revocation_seconds_total", "Time that they waited.", marks.DeclineDelay.Seconds())
	merges := server.Combiner.Statistics()
	addCounter(scrape, "merge_batches_total", "Log entries of merge commits.", merges.BatchCount)
	addCounter(scrape, "merge_patches_total", "Patches that those entries decided.", merges.PatchCount)
	addCounter(scrape, "partition_moves_total", "Replacements of a partition's member.",
		server.Placement.Statistics().ReplacementCount)
	addCounter(scrape, "state_check_passes_total",
		"Comparisons of the whole catalog state.", server.StateCheck.Statistics().PassCount)
}

func addCluster(scrape Scrape, status *protocol.ClusterStatus) {
	addFlag(scrape, "cluster_healthy", "Whether every node is up and current, and every block has three copies.",
		status.Healthy)
	addGauge(scrape, "cluster_used_bytes", "Bytes allocated on all stores.", status.UsedBytes)
	addGauge(scrape, "cluster_capacity_bytes", "Capacity of all stores.", status.CapacityBytes)
	addGauge(scrape, "cluster_under_replicated_blocks",
		"Upper bound of the blocks with too few copies.", status.UnderReplicatedBlocks)
	for _, member := range status.Nodes {
		labeled := scrape.withLabels(prometheus.Labels{"name": member.Name, "role": member.Role})
		addFlag(labeled, "cluster_node_up", "Whether the leader hears from the node.", member.Up)
		addFlag(labeled, "cluster_node_current", "Whether the node has caught up.", member.Current)
		addFlag(labeled, "cluster_node_maintenance", "Whether the node is in maintenance.", member.InMaintenance)
		if member.StateCheck != "" {
			labeled = scrape.withLabels(prometheus.Labels{"name": member.Name, "result": member.StateCheck})
			addFlag(labeled, "cluster_state_check", "Result of comparing a catalog replica's state with the others'.", true)
		}
	}
	addFlag(scrape, "cluster_critical", "Whether an alert is critical.",
		slices.ContainsFunc(status.Alerts, (*protocol.Alert).GetCritical))
	countByName := map[string]int{}
	for _, alert := range status.Alerts {
		countByName[alert.Name]++
	}
	for name, count := range countByName {
		addGauge(scrape.withLabels(prometheus.Labels{"alert": name}), "cluster_alerts",
			"Alerts that `cowstore status` shows.", count)
	}
}

func addRepair(scrape Scrape, status *protocol.RepairStatus) {
	for kind, progress := range map[string]*protocol.CopyProgress{
		"repair": status.Repair, "drain": status.Drain, "rebalance": status.Rebalance,
	} {
		addGauge(scrape.withLabels(prometheus.Labels{"kind": kind}), "cluster_remaining_copy_bytes",
			"Bytes that are yet to be copied between stores.", progress.RemainingBytes)
	}
}

func addCollector(scrape Scrape, status *protocol.GCStatus) {
	addFlag(scrape, "gc_paused", "Whether garbage collection is paused.", status.Paused)
	addGauge(scrape, "gc_completed_cycles", "Cycles released since the cluster was created.", status.CompletedCycles)
	addGauge(scrape, "gc_pending_cycles", "Cycles that are marking or wait for their release.", len(status.PendingCycles))
	addGauge(scrape, "gc_skipped_families", "Families that the last mark could not read.", status.SkippedFamilyCount)
	addGauge(scrape, "gc_garbage_age_seconds", "Longest time that a purged version may have waited for its sweep.",
		time.Duration(status.GarbageAge).Seconds())
}

func addBackups(scrape Scrape, status *protocol.BackupStatus) {
	if status.IsLocal {
		status = &protocol.BackupStatus{}
	}
	addGauge(scrape, "backup_interval_seconds", "Interval of scheduled catalog backups, or 0 if there are none.",
		time.Duration(status.Schedule.GetInterval()).Seconds())
	if status.Newest != nil {
		addGauge(scrape, "backup_age_seconds", "Age of the newest scheduled backup.", time.Duration(status.Age).Seconds())
	}
}
