package auth

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// An issuer is an intermediate CA that bears a catalog replica's name. Unlike the CA, it can be revoked: once the
// replica is removed, nodes accept only those of its certificates that the catalog has recorded.

// issuerUnit is no rpc.Role, so an issuer's own certificate names no identity.
const issuerUnit = "certificate issuer"

// NewIssuer creates the issuer of a catalog replica. Releases below feature level 3 refuse what it signs.
func NewIssuer(authority KeyPair, replicaName string) (KeyPair, error) {
	root, err := authority.parse()
	if err != nil {
		return KeyPair{}, err
	}
	return createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: replicaName, OrganizationalUnit: []string{issuerUnit}},
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, &root)
}

// PredatesIssuers reports whether the CA p is from before feature level 3, so that its cluster may be below it.
func (p KeyPair) PredatesIssuers() bool {
	root, err := p.parse()
	return err == nil && root.Leaf.MaxPathLenZero
}

// GetDelegation returns that of a result of IssueCertificate.
func (p KeyPair) GetDelegation() (rpc.Delegation, error) {
	issued, err := p.parse()
	if err != nil || len(issued.Certificate) == 1 {
		return rpc.Delegation{}, err
	}
	return describeDelegation(issued.Leaf), nil
}

func describeDelegation(leaf *x509.Certificate) rpc.Delegation {
	digest := sha256.Sum256(leaf.Raw)
	return rpc.Delegation{
		Issuer: rpc.ComputeReplicaID(leaf.Issuer.CommonName), Digest: [rpc.DelegationDigestSize]byte(digest[:]),
	}
}

// DecodeChain returns the identity that a verified chain names. It starts with the leaf, and ends with the CA.
func DecodeChain(chain []*x509.Certificate) (rpc.Peer, error) {
	peer, err := DecodePeer(chain[0])
	if len(chain) > 2 {
		peer.Delegation = describeDelegation(chain[0])
	}
	return peer, err
}

// DeriveSecret returns a key for purpose that reveals nothing about p's. p is zero in an insecure cluster, where the
// result is public.
func (p KeyPair) DeriveSecret(purpose string) ([]byte, error) {
	var secret []byte
	if decoded, _ := pem.Decode([]byte(p.Key)); decoded != nil {
		secret = decoded.Bytes
	} else if p.Certificate != "" {
		return nil, errors.New("ca_key is not a PEM block")
	}
	return hkdf.Key(sha256.New, secret, nil, purpose, sha256.Size)
}
