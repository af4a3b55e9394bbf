package access

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func hasWriteGrant(grants []*protocol.Grant) bool {
	return slices.ContainsFunc(grants, func(grant *protocol.Grant) bool { return grant.Level == protocol.Grant_WRITE })
}

// ListWriters returns the users who have a write grant.
func ListWriters(reader state.Reader) []*protocol.User {
	return slices.DeleteFunc(listUsers(reader), func(user *protocol.User) bool { return !hasWriteGrant(user.Grants) })
}

func (s *Service) authorizeUpload(ctx context.Context, user *protocol.User) (*protocol.Empty, error) {
	return nil, s.database.Read(ctx, func(reader state.Reader) error {
		if !hasWriteGrant(LoadPermissions(reader, NewPeer(user)).grants) {
			return errcode.PermissionDenied.Errorf("user %q has no write grant for any path, and may not upload", user.Name)
		}
		return nil
	})
}
