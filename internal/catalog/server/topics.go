package server

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/watch"
)

// topicBarrierTimeout is how long a replica without contact to a majority holds its watchers.
const topicBarrierTimeout = time.Second

// newWatchHub returns a hub with the topics of the cluster's membership.
func (s *Server) newWatchHub() *watch.Hub {
	hub := watch.NewHub(s.options.Scheduler, max(watch.DefaultInterval, s.options.PollInterval), s.confirmTopic)
	watch.AddTopic(hub, protocol.MembershipTopic, s.buildMembership)
	watch.AddTopic(hub, protocol.RevocationTopic, func(context.Context) (*protocol.RevocationVersion, error) {
		return s.Access.GetRevocationVersion()
	})
	watch.AddTopic(hub, protocol.RestrictionTopic, func(ctx context.Context) (*protocol.RestrictionMark, error) {
		return s.Access.GetClusterRestrictionMark(ctx)
	})
	return hub
}

// confirmTopic passes a read barrier, so that nobody keeps watching a replica that is partitioned or removed.
func (s *Server) confirmTopic(ctx context.Context, topic *protocol.TopicDescriptor) error {
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, topicBarrierTimeout)
	defer cancel()
	if topic.IsFromAnyReplica {
		ctx = state.AllowFollowerRead(ctx)
	}
	err := s.log.ReadBarrier(ctx)
	if err != nil && ctx.Err() != nil {
		return errcode.NoQuorum.Errorf("catalog replica %s has no contact with a majority: %s", s.name, err.Error())
	}
	return err
}

func (s *Server) buildMembership(context.Context) (*protocol.Membership, error) {
	var status protocol.ClusterStatus
	s.log.ReportStatus(&status)
	membership := &protocol.Membership{}
	for _, replica := range status.Nodes {
		membership.CatalogAddresses = append(membership.CatalogAddresses, replica.Address)
		if replica.Name == status.Leader {
			membership.LeaderAddress = replica.Address
		}
	}
	return membership, s.Database.ReadLocal(func(reader state.Reader) error {
		membership.Proxies = s.Proxies.ListWithLiveness(reader)
		return nil
	})
}
