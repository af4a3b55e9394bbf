package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Statistics holds a replica's gauges, and its counters since the process started.
type Statistics struct {
	IsLeader, IsRecovering                        bool
	Term, CommitIndex, AppliedIndex, DurableIndex uint64
	// LogEntryCount is the number of durable entries in memory.
	LogEntryCount uint64
	// LeaderChangeCount counts the times that this replica learned of a leader; TransferCount, the transfers it began.
	LeaderChangeCount, TransferCount uint64
	// SyncCount counts log writes; SnapshotCount, installed snapshots.
	SyncCount, SnapshotCount uint64
	// A batch of reads waits for the confirmation of its index, and then for the state machine to reach that.
	ConfirmationWaits, ApplyWaits ReadWaits
	// ApplyTime is how long the state machine has been busy.
	ApplyTime time.Duration
	// RecoveryCount counts completed recoveries (R14). Of those, LogCopyCount copied a log and RejoinCount took a new ID.
	RecoveryCount, LogCopyCount, RejoinCount uint64
}

// Statistics returns the current values.
func (n *Engine) Statistics() Statistics {
	s := n.statistics
	s.IsLeader, s.IsRecovering = n.election.isLeader(), n.recovery != nil
	s.Term, s.CommitIndex = n.state.Term, n.state.Commit
	s.AppliedIndex, s.DurableIndex = n.storage.applied.index, n.storage.getEnd().index
	s.LogEntryCount = s.DurableIndex - n.storage.getBaseIndex()
	return s
}

// NeedsWitnesses reports whether the replica has a use for ObserveBlockServer.
func (n *Engine) NeedsWitnesses() bool { return n.recovery != nil || n.eraCheck.isPending() }

// statusReporter derives the state of each member from the health reports.
type statusReporter struct {
	engine *Engine
	// recoveredMembership is the one that the last recovery found, or nil.
	recoveredMembership *consensuspb.Membership
}

// describeState returns the part of a Health that is not a measurement.
func (s *statusReporter) describeState() *consensuspb.Health {
	n := s.engine
	health := &consensuspb.Health{
		IsLowOnSpace: n.monitor.isDiskFull || n.truncation.isLowOnSpace || n.writer.retry != nil,
		AppliedIndex: n.storage.applied.index, Obstacle: n.eraCheck.findObstacle(),
	}
	if n.recovery != nil {
		health.IsRecovering, health.SilentNames = true, n.recovery.listSilentMembers()
		if n.recovery.acceptsReplies() && n.recovery.membership != nil {
			health.Obstacle = n.recovery.findObstacle()
		}
		// Each failed copy begins another round, whose outstanding replies are not the cause.
		if n.env.Now() < n.images.failureExpiry {
			health.Obstacle = n.images.failure
		}
	}
	health.IsDuplicated = n.env.Now() < n.fence.alertDeadline
	return health
}

func (s *statusReporter) getNewestMembership() *consensuspb.Membership {
	n := s.engine
	if n.recovery != nil {
		return n.recovery.membership
	}
	// A learner that waits for its first snapshot has stored no membership.
	return cmp.Or(n.storage.membership, s.recoveredMembership)
}

// getHealth returns a member's last report, or nil if it is down.
func (s *statusReporter) getHealth(address string) *consensuspb.Health {
	n := s.engine
	if address == n.config.Address {
		return s.describeState()
	}
	if p := n.peers.getPeer(address); n.env.Now() < p.upDeadline {
		return p.health.report
	}
	return nil
}

// isCurrent reports whether member is a voter that has caught up.
func (s *statusReporter) isCurrent(member *consensuspb.Member, health *consensuspb.Health) bool {
	return member.IsVoter() && s.isCaughtUp(member, health)
}

// isCaughtUp reports whether member has applied all but the most recent entries.
func (s *statusReporter) isCaughtUp(member *consensuspb.Member, health *consensuspb.Health) bool {
	n := s.engine
	if n.isSelf(member) && n.election.leaderID != raft.None && !n.election.isLeader() && !n.monitor.hasLeaderIndex {
		return false
	}
	return health != nil && !health.IsRecovering && health.AppliedIndex >= n.monitor.getEarlierCommit() &&
		(!n.election.isLeader() || s.isReplicating(member))
}

// isReplicating reports whether a follower of this leader has all but the most recent entries.
func (s *statusReporter) isReplicating(member *consensuspb.Member) bool {
	n := s.engine
	progress := n.getProgress(member.RaftId)
	return n.peers.hasContact(member) && progress.State == tracker.StateReplicate &&
		progress.Match >= max(n.monitor.getEarlierCommit(), n.storage.membership.Index)
}

// getProgress is zero for an unknown ID. It allocates nothing, unlike RawNode.Status, which copies every peer's window.
func (n *Engine) getProgress(raftID uint64) (found tracker.Progress) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == raftID {
			found = progress
		}
	})
	return found
}

// ListReplicas describes the members as this replica sees them.
func (n *Engine) ListReplicas() *protocol.CatalogReplicaList {
	return n.status.listReplicas()
}

// GetMembership returns the newest membership that this replica knows, or nil. The caller must not modify it.
func (n *Engine) GetMembership() *consensuspb.Membership { return n.status.getNewestMembership() }

// ListOtherVoters is ListReplicas without this replica and the learners.
func (n *Engine) ListOtherVoters() []*protocol.CatalogReplica {
	return slices.DeleteFunc(n.status.listReplicas().Replicas, func(replica *protocol.CatalogReplica) bool {
		member := n.status.getNewestMembership().FindByAddress(replica.Address)
		return n.isSelf(member) || !member.IsVoter()
	})
}

func (s *statusReporter) listReplicas() *protocol.CatalogReplicaList {
	n := s.engine
	var replicas []*protocol.CatalogReplica
	for _, member := range s.getNewestMembership().GetMembers() {
		health, role := s.getHealth(member.Address), "follower"
		switch {
		case health.GetIsRecovering():
			role = "recovering"
		case !member.IsVoter():
			role = "learner"
		case member.RaftId == n.election.leaderID:
			role = "leader"
		}
		replicas = append(replicas, &protocol.CatalogReplica{
			Name: member.Name, Address: member.Address, Role: role,
			Up: health != nil, Current: s.isCurrent(member, health), AppliedIndex: health.GetAppliedIndex(),
		})
	}
	return &protocol.CatalogReplicaList{
		Replicas: replicas, MembershipIndex: s.getNewestMembership().GetIndex(), IsFromLeader: n.GetServingTerm() != 0,
		LastTerm: n.storage.getEnd().term, LastIndex: n.storage.getEnd().index,
		OwnName: n.config.Name, OwnAddress: n.config.Address,
	}
}

// ReportStatus adds the leader's name, the catalog nodes and their alerts to status.
func (n *Engine) ReportStatus(status *protocol.ClusterStatus) {
	n.status.reportStatus(status)
}

func (s *statusReporter) reportStatus(status *protocol.ClusterStatus) {
	n := s.engine
	addAlert := func(name, remedy, format string, arguments ...any) {
		status.Alerts = append(status.Alerts, &protocol.Alert{
			Name: name, Message: fmt.Sprintf(format, arguments...), Remedy: remedy,
		})
	}
	status.Leader = n.storage.membership.FindByRaftID(n.election.leaderID).GetName()
	if s.getNewestMembership().FindByAddress(n.config.Address) == nil {
		addAlert("catalog_not_member",
			fmt.Sprintf("start the other replicas, or run: cowstore catalog add %s %s", n.config.Name, n.config.Address),
			"catalog replica %s has found no catalog that lists its address %s", n.config.Name, n.config.Address)
	} else if n.recovery == nil && n.election.leaderID == raft.None && !n.eraCheck.isPending() {
		obstacle := &consensuspb.Obstacle{Remedy: "start or reconnect a majority of the catalog replicas"}
		addAlert("catalog_no_leader", formatRemedy(obstacle, n.config.Name, false),
			"catalog replica %s has no leader", n.config.Name)
	}
	replicas := s.listReplicas().Replicas
	for _, replica := range replicas {
		name, health := replica.Name, s.getHealth(replica.Address)
		status.Nodes = append(status.Nodes, &protocol.NodeStatus{
			Name: name, Role: "catalog", Address: replica.Address, Up: replica.Up, Current: replica.Current,
		})
		switch obstacle := health.GetObstacle(); {
		case health == nil:
			addAlert("catalog_replica_down", "start it, or run: cowstore catalog remove "+name,
				"catalog replica %s at %s does not answer", name, replica.Address)
		case health.IsDuplicated:
			addAlert("catalog_replica_duplicated", "power off the machine that was replaced",
				"two machines run as catalog replica %s at %s, and fence each other in turn", name, replica.Address)
		case obstacle != nil:
			addAlert("catalog_disk_unverified", formatRemedy(obstacle, name, status.Leader != ""),
				"catalog replica %s cannot verify its disk %s", name, obstacle.Description)
		case health.IsLowOnSpace:
			status.Alerts = append(status.Alerts, NewFullDiskAlert(name))
		default:
			status.Alerts = append(status.Alerts, listDegradationAlerts(name, health)...)
		}
	}
}

// NewFullDiskAlert returns the alert about a replica that has no space.
func NewFullDiskAlert(replicaName string) *protocol.Alert {
	return &protocol.Alert{
		Name: "catalog_disk_full", Message: fmt.Sprintf("the disk of catalog replica %s is full", replicaName),
		Remedy: "free space in the file system of its data directory",
	}
}

func formatRemedy(obstacle *consensuspb.Obstacle, replicaName string, hasLeader bool) string {
	if hasLeader {
		return obstacle.Remedy + "; remove the nodes that will not return"
	}
	return obstacle.Remedy + "; if that is impossible, accept the loss of the commits that no running replica has: " +
		cmp.Or(obstacle.OverrideCommand, trustDiskCommand+replicaName)
}
