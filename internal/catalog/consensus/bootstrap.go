package consensus

import (
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

const maxNameLength = 255

// Member is one catalog replica.
type Member struct{ Name, Address string }

func (m Member) validate() error {
	isInvalid := func(r rune) bool { return r == ' ' || r == utf8.RuneError || !unicode.IsPrint(r) }
	for _, text := range []string{m.Name, m.Address} {
		if text == "" || len(text) > maxNameLength || strings.ContainsFunc(text, isInvalid) {
			return errcode.InvalidArgument.Errorf(
				"catalog replica name=%q and address=%q must each have 1 to %d bytes of printable text without spaces",
				m.Name, m.Address, maxNameLength)
		}
	}
	return nil
}

// validateDialable also requires an address of the form HOST:PORT.
func (m Member) validateDialable() error {
	if host, port, err := net.SplitHostPort(m.Address); err != nil || host == "" || port == "" {
		return errcode.InvalidArgument.Errorf("catalog replica address=%q must have the form HOST:PORT", m.Address)
	}
	return m.validate()
}

// Bootstrap creates the log of one of a new group's replicas, offline. Every replica must get the same members, in the
// same order, and a state machine with the same content. The membership takes the index after the applied one.
// previous is nil, or that of the catalog that a restore replaces.
func Bootstrap(options Options, members []Member, previous *consensuspb.Membership) error {
	level, _, err := options.Cluster.ListBlockServers()
	if err != nil {
		return err
	}
	appliedIndex, _ := options.Machine.GetApplied()
	membership, err := buildMembership(appliedIndex+1, members)
	if err != nil {
		return err
	}
	membership.Witnesses = previous.GetWitnesses()
	for _, member := range members {
		if slices.Contains(previous.GetRemovedIds(), uint32(rpc.ComputeReplicaID(member.Name))) {
			return errcode.Conflict.Errorf("catalog replica %s was removed, and its keys would be valid again: "+
				"delete or rename it in the members of authority.toml", member.Name)
		}
	}
	if level >= feature.Level3 {
		membership.RemovedIds = previous.ListRemovedBefore(membership)
	}
	self := membership.FindByAddress(options.Address)
	if self == nil || self.Name != options.Name {
		return errcode.InvalidArgument.Errorf("the members %v do not include name=%s with address=%s",
			members, options.Name, options.Address)
	}
	log, contents, err := raftlog.Open(options.buildLogOptions())
	if err != nil {
		return err
	}
	defer log.Close()
	if contents.State != (raftlog.State{}) {
		return errcode.Conflict.Errorf("%s already holds a Raft log", options.Directory)
	}
	return core.InitializeStorage(log, options.Machine, membership, self, level, rand.Uint64()|1)
}

func buildMembership(index uint64, members []Member) (*consensuspb.Membership, error) {
	if len(members) > core.MaxMemberCount {
		return nil, errcode.LimitExceeded.Errorf("the catalog has %d replicas, the limit is %d",
			len(members), core.MaxMemberCount)
	}
	membership := &consensuspb.Membership{Index: index}
	for offset, member := range members {
		if err := member.validate(); err != nil {
			return nil, err
		}
		if membership.FindByName(member.Name) != nil || membership.FindByAddress(member.Address) != nil {
			return nil, errcode.InvalidArgument.Errorf("two catalog replicas have name=%s or address=%s",
				member.Name, member.Address)
		}
		membership.Members = append(membership.Members, &consensuspb.Member{
			Name:          member.Name,
			Address:       member.Address,
			RaftId:        uint64(offset + 1),
			AssignedIndex: index,
			Role:          consensuspb.Role_ROLE_VOTER,
		})
	}
	return membership, nil
}
