package consensuspb

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// FindWitness returns the witness with the given name, or nil.
func (m *Membership) FindWitness(name string) *Witness {
	if index := slices.IndexFunc(m.GetWitnesses(), func(w *Witness) bool { return w.Name == name }); index >= 0 {
		return m.Witnesses[index]
	}
	return nil
}

// ListMissingWitnesses returns nil if a majority of the witnesses match or none is listed, and otherwise the names of
// those that do not match.
func (m *Membership) ListMissingWitnesses(matches func(name string) bool) []string {
	var names []string
	for _, witness := range m.GetWitnesses() {
		if !matches(witness.Name) {
			names = append(names, witness.Name)
		}
	}
	if 2*len(names) < len(m.GetWitnesses()) {
		return nil
	}
	return names
}

// GetFoundingTerm returns the term of a log that begins with m. An era begins at a far higher index than any earlier
// term, so starting at that term keeps a disk of an earlier era from having the highest log end.
func (m *Membership) GetFoundingTerm() uint64 { return max(m.Index-1, 1) }

// BuildWitnessRecord describes a committed entry whose membership is m.
func (m *Membership) BuildWitnessRecord(term, index uint64) *protocol.WitnessRecord {
	return &protocol.WitnessRecord{Term: term, Index: index, Membership: MustMarshal(m)}
}

// SelectNewest returns the membership of record if it is newer than m, and otherwise m. Both may be nil.
func (m *Membership) SelectNewest(record *protocol.WitnessRecord) (*Membership, error) {
	stored := &Membership{}
	if err := proto.Unmarshal(record.GetMembership(), stored); err != nil {
		return m, errcode.Corrupt.Errorf("decode the membership of a witness record: %w", err)
	}
	if stored.Index > m.GetIndex() {
		return stored, nil
	}
	return m, nil
}
