package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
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
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(ca)) {
		return nil, errors.New("ca contains no PEM certificate")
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

// Verify checks that a server that trusts ca and has this machine's clock would accept p from a client.
func (p KeyPair) Verify(ca string) error {
	configuration, err := NewClientTLS(ca, p)
	if err == nil {
		_, err = configuration.Certificates[0].Leaf.Verify(x509.VerifyOptions{
			Roots: configuration.RootCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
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
