package access

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func hasReadGrant(grants []*protocol.Grant) bool {
	return slices.ContainsFunc(grants, func(grant *protocol.Grant) bool { return grant.Level >= protocol.Grant_READ })
}

// ListCredentialsWithoutGrants returns protocol.IdentityList.CredentialsWithoutGrants. It is empty at feature level 2,
// whose leader may not serve protocol.AuthorizeDownload.
func ListCredentialsWithoutGrants(reader state.Reader) (credentialIDs []uint64) {
	if state.GetLevel(reader) < feature.Level3 {
		return nil
	}
	for _, user := range listUsers(reader) {
		if !user.Admin && !hasReadGrant(user.Grants) {
			credentialIDs = append(credentialIDs, user.CredentialId)
		}
	}
	slices.Sort(credentialIDs)
	return credentialIDs
}

func (s *Service) authorizeDownload(ctx context.Context, user *protocol.User) (*protocol.Empty, error) {
	return nil, s.database.Read(ctx, func(reader state.Reader) error {
		if !hasReadGrant(LoadPermissions(reader, NewPeer(user)).grants) {
			return errcode.PermissionDenied.Errorf("user %q has no grant for any path, and may not read blocks", user.Name)
		}
		return nil
	})
}
