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

// CertificateFile caches the certificate in a configuration file.
type CertificateFile struct {
	path, name, initialCertificate string

	mutex        sync.Mutex
	modifiedTime time.Time
	certificate  *tls.Certificate
}

// getCertificate rereads the file if it has changed. An invalid file leaves the previous certificate in use.
func (f *CertificateFile) getCertificate() *tls.Certificate {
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

func (f *CertificateFile) loadCertificate() error {
	var credentials Credentials
	if _, err := toml.DecodeFile(f.path, &credentials); err != nil {
		// A syntax error can quote the private key.
		return errors.New("the file is unreadable or is not valid TOML")
	}
	if credentials.Name != f.name {
		return fmt.Errorf("the file has name=%q, expected %q", credentials.Name, f.name)
	}
	certificate, err := tls.X509KeyPair([]byte(credentials.Certificate), []byte(credentials.Key))
	if err == nil {
		f.certificate = &certificate
	}
	return err
}

func (c *Credentials) watchFile(path string) {
	if !c.Insecure {
		c.Source = &CertificateFile{path: path, name: c.Name, initialCertificate: c.Certificate}
	}
}

// GetCertificate returns the last valid certificate in the file that c.Certificate is from, or nil if there is none.
func (c Credentials) GetCertificate() *tls.Certificate {
	if c.Source == nil || c.Source.initialCertificate != c.Certificate {
		return nil
	}
	return c.Source.getCertificate()
}

// enableReload makes each handshake present the result of GetCertificate.
func (c Credentials) enableReload(configuration *tls.Config) {
	if c.GetCertificate() == nil {
		return
	}
	configuration.Certificates = nil
	configuration.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.GetCertificate(), nil }
	configuration.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return c.GetCertificate(), nil
	}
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
