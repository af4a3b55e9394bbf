package protocol

import (
	"math/rand/v2"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// FindPreferredMember returns the index of the member that every reader asks first for a transaction's blocks. Only
// that member then caches them. The choice is by rendezvous hashing, so replacing one member moves nothing between
// the other two.
func (r *Route) FindPreferredMember(transaction block.TransactionID) (preferred int) {
	var highestScore uint64
	for index, member := range r.GetMembers() {
		if score := rand.NewPCG(member.Store^uint64(r.Partition)<<32, uint64(transaction)).Uint64(); score > highestScore {
			preferred, highestScore = index, score
		}
	}
	return preferred
}
