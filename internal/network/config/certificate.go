package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

// certificateFile caches the certificate in a node's configuration file.
type certificateFile struct {
	path string

	mutex        sync.Mutex
	modifiedTime time.Time
	certificate  *tls.Certificate
}

// getCertificate rereads the file if it has changed. An invalid file leaves the previous certificate in use.
func (f *certificateFile) getCertificate() *tls.Certificate {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if info, err := os.Stat(f.path); err == nil && !info.ModTime().Equal(f.modifiedTime) {
		f.modifiedTime = info.ModTime()
		if err := f.loadCertificate(); err != nil {
			slog.Warn("certificate was not reloaded", "path", f.path, "error", err)
		}
	}
	return f.certificate
}

func (f *certificateFile) loadCertificate() error {
	var credentials Credentials
	if _, err := toml.DecodeFile(f.path, &credentials); err != nil {
		// A syntax error can quote the private key.
		return errors.New("the file is unreadable or is not valid TOML")
	}
	certificate, err := tls.X509KeyPair([]byte(credentials.Certificate), []byte(credentials.Key))
	if err == nil {
		f.certificate = &certificate
	}
	return err
}

// GetCertificate returns the last valid certificate in the file that n was loaded from, or nil if there is none.
func (n Node) GetCertificate() *tls.Certificate {
	if n.certificateFile == nil {
		return nil
	}
	return n.certificateFile.getCertificate()
}

// ClientTLS is Credentials.ClientTLS, except that each handshake presents the result of GetCertificate.
func (n Node) ClientTLS() (*tls.Config, error) { return n.enableReload(n.Credentials.ClientTLS()) }

// ServerTLS is Credentials.ServerTLS, except that each handshake presents the result of GetCertificate.
func (n Node) ServerTLS() (*tls.Config, error) { return n.enableReload(n.Credentials.ServerTLS()) }

func (n Node) enableReload(configuration *tls.Config, err error) (*tls.Config, error) {
	if err != nil || n.GetCertificate() == nil {
		return configuration, err
	}
	configuration.Certificates = nil
	configuration.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.GetCertificate(), nil }
	configuration.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return n.GetCertificate(), nil
	}
	return configuration, nil
}

// ReplaceCertificate rewrites a user's or a node's configuration file with the key pair that issue obtains.
func ReplaceCertificate(path string, issue func(Client) (auth.KeyPair, error)) error {
	var client Client
	var document map[string]any
	for _, destination := range []any{&client, &document} {
		if _, err := toml.DecodeFile(path, destination); err != nil {
			return fmt.Errorf("configuration %s: %w", path, err)
		}
	}
	if err := client.Validate(); err != nil {
		return fmt.Errorf("configuration %s: %w", path, err)
	}
	if client.Insecure {
		return fmt.Errorf("configuration %s has insecure=true, and therefore no certificate", path)
	}
	issued, err := issue(client)
	if err != nil {
		return err
	}
	if err := issued.Verify(client.CA); err != nil {
		return fmt.Errorf("configuration %s is unchanged, because the new certificate does not work; compare the clocks of "+
			"this machine and the catalog leader: %w", path, err)
	}
	document["certificate"], document["key"] = issued.Certificate, issued.Key
	return Update(path, document)
}
