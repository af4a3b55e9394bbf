package access

import (
	"fmt"
	"hash/fnv"
	"math/bits"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// keptBytesPrecision is the number of leading bits in which a writer's kept bytes must change before every node is told
// to fetch them. They change with each commit, and the nodes also fetch them periodically.
const keptBytesPrecision = 4

// GetRevocationVersion returns the value of protocol.RevocationTopic in this replica's state.
func (s *Service) GetRevocationVersion() (*protocol.RevocationVersion, error) {
	identities, keptBytes := s.identities.Load(), map[uint64]int64{}
	for writer, size := range identities.GetKeptBytesByWriter() {
		shift := max(0, bits.Len64(uint64(size))-keptBytesPrecision)
		keptBytes[writer] = size >> shift << shift
	}
	version := &protocol.RevocationVersion{IdentitiesFingerprint: hashIdentities(identities, keptBytes)}
	return version, s.database.ReadLocal(func(reader state.Reader) error {
		version.Fingerprint = loadRevocations(reader).ComputeFingerprint()
		return nil
	})
}

func hashIdentities(list *protocol.IdentityList, keptBytesByWriter map[uint64]int64) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, list.GetCatalogs(), list.GetBlockServers(), list.GetRemovedBlockServers(), list.GetRemovedProxies(),
		list.GetCredentialsWithoutGrants(), keptBytesByWriter)
	if removed := list.GetRemovedCatalogIds(); len(removed) > 0 {
		// The digests of a removed replica change only if it is added again in between.
		fmt.Fprint(hash, removed, len(list.RecordedDigests))
	}
	return hash.Sum64()
}
