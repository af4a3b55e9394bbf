package server

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement"
	"github.com/timbrel-animation/cowstore/internal/catalog/proxies"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// RefreshRevocations answers this replica's own periodic ListRevocations from its local state. It also derives the
// identities, so that the block servers' requests cost no scan.
func (s *Server) RefreshRevocations(
	ctx context.Context, request *protocol.ListRevocationsRequest,
) (*protocol.RevocationList, error) {
	var status protocol.ClusterStatus
	s.log.ReportStatus(&status)
	names := []string{s.name}
	for _, replica := range status.Nodes {
		names = append(names, replica.Name)
	}
	identities := &protocol.IdentityList{Catalogs: slices.Compact(slices.Sorted(slices.Values(names)))}
	if s.options.ListRemovedIDs != nil {
		// The state that is read next has every certificate that was recorded before these removals.
		identities.RemovedCatalogIds = s.options.ListRemovedIDs()
	}
	err := s.Database.ReadLocal(func(reader state.Reader) error {
		identities.BlockServers, identities.RemovedBlockServers = placement.ListServerNames(reader)
		identities.RecordedDigests = access.ListCertificateDigests(reader, identities.RemovedCatalogIds)
		identities.RemovedProxies = proxies.ListRemovedNames(reader)
		identities.KeptBytesByWriter = computeKeptBytesByWriter(reader)
		identities.CredentialsWithoutGrants = access.ListCredentialsWithoutGrants(reader)
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.Access.SetIdentities(identities)
	list, err := s.Access.ListLocalRevocations(ctx, request)
	if err != nil || status.Leader != "" {
		return list, err
	}
	logged, err := s.listLoggedRevocations(ctx, nil)
	if err == nil {
		logged.Identities, logged.SupportsIdentities = list.Identities, list.SupportsIdentities
	}
	return logged, err
}

func computeKeptBytesByWriter(reader state.Reader) map[uint64]int64 {
	bytesByWriter, storeCount := map[uint64]int64{}, max(placement.CountStores(reader), block.ReplicaCount)
	for _, user := range access.ListWriters(reader) {
		bytesByWriter[user.CredentialId] = int64(namespace.GetKeptBytes(reader, user.Name) / storeCount * block.ReplicaCount)
	}
	return bytesByWriter
}
