package placement

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// ListServerNames returns the sorted names of the block servers. One counts as removed once no partition has it as a
// member, because a member must sync and sweep.
func ListServerNames(reader state.Reader) (names, removedNames []string) {
	for _, server := range serverTable.Scan(reader, nil, nil) {
		if server.State == protocol.ServerState_SERVER_STATE_REMOVED && !isMemberOfAnyPartition(reader, server) {
			removedNames = append(removedNames, server.Registration.Name)
		} else {
			names = append(names, server.Registration.Name)
		}
	}
	return names, removedNames
}

// IsServerRemoved reports whether the operator has removed the block server with the given name.
func IsServerRemoved(reader state.Reader, name string) bool {
	return getServer(reader, name).GetState() == protocol.ServerState_SERVER_STATE_REMOVED
}

// CountStores returns the number of registered stores.
func CountStores(reader state.Reader) (storeCount uint64) {
	for _, server := range serverTable.Scan(reader, nil, nil) {
		storeCount += uint64(len(server.Registration.Stores))
	}
	return storeCount
}

func isMemberOfAnyPartition(reader state.Reader, server *placementpb.Server) bool {
	for _, store := range server.Registration.Stores {
		for key := range storePartitionTable.ScanPrefix(reader, state.NewKey(store.Id)) {
			if slices.Contains(getPartition(reader, uint32(key.Uint64(1))).Members, store.Id) {
				return true
			}
		}
	}
	return false
}
