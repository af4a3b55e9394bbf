// Package auth issues a cluster's certificates and builds its mutual TLS configurations.
//
// A certificate names an identity, not an address: the common name is the node's or user's name, the
// organizational unit is its rpc.Role, and the subject's serial number is its credential ID.
// A node's organization is its rpc.NodeKind.
// A node can therefore move to another address with the same certificate.
package auth

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

const (
	year                = 365 * 24 * time.Hour
	authorityLifetime   = 30 * year
	certificateLifetime = 10 * year
	// maxClockSkew backdates the CA, so that a machine whose clock is behind still accepts it.
	maxClockSkew = 7 * 24 * time.Hour
)

// KeyPair is a PEM-encoded certificate and its private key.
type KeyPair struct {
	Certificate string
	Key         string
}

// NewAuthority creates the self-signed CA of a cluster.
func NewAuthority(clusterID string) (KeyPair, error) {
	return createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "cowstore " + clusterID},
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLen:            1,
	}, nil)
}

// IssueCertificate creates a key and a certificate for peer. Only the server role may accept connections. authority is
// the CA or an issuer, whose certificate then follows peer's.
func IssueCertificate(authority KeyPair, peer rpc.Peer) (KeyPair, error) {
	issuer, err := authority.parse()
	if err != nil {
		return KeyPair{}, err
	}
	template := &x509.Certificate{
		Subject:     encodePeer(peer),
		NotAfter:    time.Now().Add(certificateLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if peer.Role == rpc.RoleServer {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{serverName}
	}
	issued, err := createKeyPair(template, &issuer)
	if slices.Contains(issuer.Leaf.Subject.OrganizationalUnit, issuerUnit) {
		issued.Certificate += authority.Certificate
	}
	return issued, err
}

func encodePeer(peer rpc.Peer) pkix.Name {
	subject := pkix.Name{
		CommonName:         peer.Name,
		OrganizationalUnit: []string{peer.Role.String()},
		SerialNumber:       strconv.FormatUint(peer.CredentialID, 10),
	}
	if peer.Kind != "" {
		subject.Organization = []string{string(peer.Kind)}
	}
	return subject
}

// DecodePeer returns the identity that a verified certificate names.
func DecodePeer(certificate *x509.Certificate) (rpc.Peer, error) {
	subject := certificate.Subject
	role, roleErr := rpc.ParseRole(strings.Join(subject.OrganizationalUnit, ","))
	credentialID, err := strconv.ParseUint(cmp.Or(subject.SerialNumber, "0"), 10, 64)
	kind := rpc.NodeKind(strings.Join(subject.Organization, ","))
	return rpc.Peer{Name: subject.CommonName, Role: role, CredentialID: credentialID, Kind: kind}, cmp.Or(roleErr, err)
}

// createKeyPair signs template with issuer, or with the new key itself if issuer is nil.
func createKeyPair(template *x509.Certificate, issuer *tls.Certificate) (KeyPair, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	if issuer == nil {
		template.NotBefore = time.Now().Add(-maxClockSkew)
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	// The signer's clock may be ahead by any amount.
	template.NotBefore = issuer.Leaf.NotBefore
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate of %q: %w", template.Subject.CommonName, err)
	}
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return KeyPair{}, err
	}
	return KeyPair{
		Certificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		Key:         string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
	}, nil
}

func (p KeyPair) parse() (tls.Certificate, error) {
	certificate, err := tls.X509KeyPair([]byte(p.Certificate), []byte(p.Key))
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("parse certificate and key: %w", err)
	}
	return certificate, nil
}
