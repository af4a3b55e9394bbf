// Package consensuspb defines the messages that catalog replicas exchange and the metadata that they replicate.
package consensuspb

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

const metadataVersion = 1

// EncodeMetadata returns the stored form of a Metadata. Member names and addresses must be valid UTF-8.
func EncodeMetadata(appliedTerm uint64, membership *Membership) []byte {
	return MustMarshal(&Metadata{Version: metadataVersion, AppliedTerm: appliedTerm, Membership: membership})
}

// DecodeMetadata is the inverse of EncodeMetadata. An empty input is the metadata of an empty state machine.
func DecodeMetadata(encoded []byte) (*Metadata, error) {
	metadata := &Metadata{}
	if err := proto.Unmarshal(encoded, metadata); err != nil {
		return nil, errcode.Corrupt.Errorf("decode consensus metadata: %w", err)
	}
	if len(encoded) > 0 && metadata.Version != metadataVersion {
		return nil, errcode.UnsupportedVersion.Errorf(
			"consensus metadata has version=%d, and this program supports version=%d", metadata.Version, metadataVersion)
	}
	return metadata, nil
}

// MustMarshal encodes a message whose strings are known to be valid UTF-8.
func MustMarshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

// Find returns the first member that matches, or nil.
func (m *Membership) Find(matches func(*Member) bool) *Member {
	if index := slices.IndexFunc(m.GetMembers(), matches); index >= 0 {
		return m.Members[index]
	}
	return nil
}

// ListNames returns the names of the members that match.
func (m *Membership) ListNames(matches func(*Member) bool) []string {
	var names []string
	for _, member := range m.GetMembers() {
		if matches(member) {
			names = append(names, member.Name)
		}
	}
	return names
}

// FindByAddress returns the member at address, or nil.
func (m *Membership) FindByAddress(address string) *Member {
	return m.Find(func(member *Member) bool { return member.Address == address })
}

// FindByName returns the member with the given name, or nil.
func (m *Membership) FindByName(name string) *Member {
	return m.Find(func(member *Member) bool { return member.Name == name })
}

// FindByRaftID returns the member with the given Raft ID, or nil.
func (m *Membership) FindByRaftID(raftID uint64) *Member {
	return m.Find(func(member *Member) bool { return member.RaftId == raftID })
}

// Replace returns the membership at index in which replacements take the position of the member at address, if any.
func (m *Membership) Replace(index uint64, address string, replacements ...*Member) *Membership {
	before, after := m.Members, []*Member(nil)
	if position := slices.Index(m.Members, m.FindByAddress(address)); position >= 0 {
		before, after = m.Members[:position], m.Members[position+1:]
	}
	return &Membership{Index: index, Members: slices.Concat(before, replacements, after), Witnesses: m.Witnesses}
}

// HasQuorum reports whether a majority of the voters match.
func (m *Membership) HasQuorum(matches func(*Member) bool) bool {
	voterCount, matchCount := m.countVoters(matches)
	return matchCount > voterCount/2
}

// IntersectsEveryQuorum reports whether at least half of the voters match.
func (m *Membership) IntersectsEveryQuorum(matches func(*Member) bool) bool {
	voterCount, matchCount := m.countVoters(matches)
	return matchCount > 0 && 2*matchCount >= voterCount
}

func (m *Membership) countVoters(matches func(*Member) bool) (voterCount, matchCount int) {
	for _, member := range m.GetMembers() {
		if member.IsVoter() {
			voterCount++
			if matches(member) {
				matchCount++
			}
		}
	}
	return voterCount, matchCount
}

// BuildConfState returns Raft's form of the membership.
func (m *Membership) BuildConfState() *raftpb.ConfState {
	state := raftpb.EnsureConfState(nil)
	for _, member := range m.GetMembers() {
		switch member.Role {
		case Role_ROLE_VOTER:
			state.Voters = append(state.Voters, member.RaftId)
		case Role_ROLE_LEARNER:
			state.Learners = append(state.Learners, member.RaftId)
		}
	}
	return state
}

// IsVoter reports whether the member votes. It accepts nil.
func (m *Member) IsVoter() bool { return m.GetRole() == Role_ROLE_VOTER }
