// Package accesstest registers users for tests.
package accesstest

import (
	"cmp"
	"context"
	"hash/crc32"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

// AddWriter registers a user who may write everywhere, and returns the user's identity. It is idempotent.
func AddWriter(database *state.Database, name string) (rpc.Peer, error) {
	user := &protocol.User{Name: name, CredentialId: 1 + uint64(crc32.ChecksumIEEE([]byte(name)))}
	_, err := access.NewService(database, auth.KeyPair{}).AddUser(context.Background(), user)
	return access.NewPeer(user), cmp.Or(err, SetGrant(database, name, protocol.Grant_WRITE, "/"))
}

// SetGrant gives a registered user level at and below path.
func SetGrant(database *state.Database, name string, level protocol.Grant_Level, path string) error {
	request := &protocol.SetGrantRequest{Name: name, Grant: &protocol.Grant{Path: path, Level: level}}
	_, err := access.NewService(database, auth.KeyPair{}).SetGrant(context.Background(), request)
	return err
}
