// Package leasetoken lets a block server check, without asking the catalog, that a user owns a lease.
package leasetoken

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/timbrel-animation/cowstore/internal/block"
	"github.com/timbrel-animation/cowstore/internal/errcode"
)

// Key is a secret that only servers hold.
type Key []byte

// Sign returns the token that permits user to upload blocks under the transactions of lease.
func (k Key) Sign(user string, lease block.LeaseID) []byte {
	mac := hmac.New(sha256.New, k)
	mac.Write(append(binary.BigEndian.AppendUint64([]byte("cowstore lease 1"), uint64(lease)), user...))
	return mac.Sum(nil)
}

// Verify returns errcode.PermissionDenied unless Sign returned token for user and lease.
func (k Key) Verify(user string, lease block.LeaseID, token []byte) error {
	if !hmac.Equal(token, k.Sign(user, lease)) {
		return errcode.PermissionDenied.Errorf("user %q has no valid token for lease=%d", user, lease)
	}
	return nil
}
