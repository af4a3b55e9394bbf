package auth

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
)

// serverName is the DNS name in every server certificate and in no other. Clients ask for it at every address, so
// the standard verification checks the peer's role.
const serverName = "server.cowstore.invalid"

// NewClientTLS returns a configuration that presents identity and accepts only servers that ca issued.
func NewClientTLS(ca string, identity KeyPair) (*tls.Config, error) {
	certificate, err := identity.parse()
	if err != nil {
		return nil, err
	}
	roots, err := parseRoots(ca)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		RootCAs:      roots,
		ServerName:   serverName,
		// The default adds ML-KEM, which makes each connection a third more expensive (journal/many-clients.md).
		CurvePreferences: []tls.CurveID{tls.X25519},
		// A message is useless until it is complete, so small initial records would only add system calls.
		DynamicRecordSizingDisabled: true,
	}, nil
}

// parseRoots lets a CA from before feature level 3 have issuers too, although its certificate allows none.
func parseRoots(ca string) (*x509.CertPool, error) {
	encoded, rest := pem.Decode([]byte(ca))
	if encoded == nil {
		return nil, errors.New("ca contains no PEM certificate")
	}
	roots := x509.NewCertPool()
	for ; encoded != nil; encoded, rest = pem.Decode(rest) {
		root, err := x509.ParseCertificate(encoded.Bytes)
		if err != nil {
			return nil, fmt.Errorf("parse ca: %w", err)
		}
		root.MaxPathLen, root.MaxPathLenZero = 1, false
		roots.AddCert(root)
	}
	return roots, nil
}

// Verify checks that a server that trusts ca and has this machine's clock would accept p from a client.
func (p KeyPair) Verify(ca string) error {
	configuration, err := NewClientTLS(ca, p)
	if err == nil {
		issuers := x509.NewCertPool()
		issuers.AppendCertsFromPEM([]byte(p.Certificate))
		_, err = configuration.Certificates[0].Leaf.Verify(x509.VerifyOptions{
			Roots: configuration.RootCAs, Intermediates: issuers, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		})
	}
	return err
}

// NewServerTLS returns a configuration that presents identity and requires a client certificate that ca issued.
func NewServerTLS(ca string, identity KeyPair) (*tls.Config, error) {
	configuration, err := NewClientTLS(ca, identity)
	if err != nil {
		return nil, err
	}
	configuration.ClientAuth = tls.RequireAndVerifyClientCert
	configuration.ClientCAs = configuration.RootCAs
	configuration.SessionTicketsDisabled = true
	return configuration, nil
}
