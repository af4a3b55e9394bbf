package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// LeaseTokenKey is a secret that only servers hold. With it, a block server checks that a user owns a lease without
// asking the catalog.
type LeaseTokenKey []byte

// Sign returns the token that permits user to upload blocks under the transactions of lease.
func (k LeaseTokenKey) Sign(user string, lease block.LeaseID) []byte {
	return k.computeMAC("cowstore lease 1", uint64(lease), user)
}

// SignReservation returns the proof that the server at address has issued the put reservation id.
func (k LeaseTokenKey) SignReservation(address string, id uint64) []byte {
	return k.computeMAC("cowstore reservation 1", id, address)
}

// ComputeFingerprint returns a value by which nodes compare their keys without disclosing them.
func (k LeaseTokenKey) ComputeFingerprint() []byte {
	return k.computeMAC("cowstore fingerprint 1", 0, "")
}

func (k LeaseTokenKey) computeMAC(domain string, id uint64, name string) []byte {
	mac := hmac.New(sha256.New, k)
	mac.Write(append(binary.BigEndian.AppendUint64([]byte(domain), id), name...))
	return mac.Sum(nil)
}

// Verify returns errcode.PermissionDenied unless Sign returned token for user and lease.
func (k LeaseTokenKey) Verify(user string, lease block.LeaseID, token []byte) error {
	if !hmac.Equal(token, k.Sign(user, lease)) {
		return errcode.PermissionDenied.Errorf("user %q has no valid token for lease=%d", user, lease)
	}
	return nil
}
