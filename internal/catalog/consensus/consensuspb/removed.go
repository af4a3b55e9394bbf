package consensuspb

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// maxRemovedCount keeps a membership within a witness's record.
const maxRemovedCount = 256

// ListRemovedBefore returns the RemovedIds of next, which follows m. m may be nil.
func (m *Membership) ListRemovedBefore(next *Membership) []uint32 {
	removed := slices.Clone(m.GetRemovedIds())
	for _, member := range m.GetMembers() {
		removed = append(removed, uint32(rpc.ComputeReplicaID(member.Name)))
	}
	removed = next.OmitMembers(removed)
	return removed[max(0, len(removed)-maxRemovedCount):]
}

// OmitMembers deletes the IDs of m's members from ids. m may be nil.
func (m *Membership) OmitMembers(ids []uint32) []uint32 {
	return slices.DeleteFunc(ids, func(id uint32) bool {
		return m.Find(func(member *Member) bool { return uint32(rpc.ComputeReplicaID(member.Name)) == id }) != nil
	})
}
