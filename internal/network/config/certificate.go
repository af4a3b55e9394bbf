package config

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

// reloadTimeout bounds a handshake's wait for the file system of the configuration.
const reloadTimeout = 500 * time.Millisecond

// CertificateFile caches the certificate in a configuration file.
type CertificateFile struct {
	path, clusterID, name, initialCertificate string

	certificate atomic.Pointer[tls.Certificate]
	// modifiedTime belongs to the running reload.
	modifiedTime time.Time

	mutex sync.Mutex
	// reload is not nil while a reload runs. It is done at the reload's end or timeout.
	reload context.Context
}

// getCertificate rereads the file if it has changed. An invalid or stalled file leaves the previous certificate in use.
func (f *CertificateFile) getCertificate() *tls.Certificate {
	<-f.startReload().Done()
	return f.certificate.Load()
}

func (f *CertificateFile) startReload() context.Context {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.reload != nil {
		return f.reload
	}
	var finish context.CancelFunc
	f.reload, finish = context.WithTimeout(context.Background(), reloadTimeout)
	go func() {
		defer finish()
		if info, err := os.Stat(f.path); err == nil && info.Mode().IsRegular() && !info.ModTime().Equal(f.modifiedTime) {
			f.modifiedTime = info.ModTime()
			if err := f.loadCertificate(); err != nil {
				slog.Warn("certificate was not reloaded", "path", f.path, "error", err)
			}
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.reload = nil
	}()
	return f.reload
}

func (f *CertificateFile) loadCertificate() error {
	var credentials Credentials
	if _, err := toml.DecodeFile(f.path, &credentials); err != nil {
		// A syntax error can quote the private key.
		return errors.New("the file is unreadable or is not valid TOML")
	}
	if credentials.Name != f.name || credentials.ClusterID != f.clusterID {
		return fmt.Errorf("the file has name=%q and cluster_id=%q, expected %q and %q",
			credentials.Name, credentials.ClusterID, f.name, f.clusterID)
	}
	return f.setCertificate(credentials)
}

func (f *CertificateFile) setCertificate(credentials Credentials) error {
	certificate, err := tls.X509KeyPair([]byte(credentials.Certificate), []byte(credentials.Key))
	if err == nil {
		f.certificate.Store(&certificate)
	}
	return err
}

func (c *Credentials) watchFile(path string) {
	if !c.Insecure {
		c.Source = &CertificateFile{path: path, clusterID: c.ClusterID, name: c.Name, initialCertificate: c.Certificate}
		_ = c.Source.setCertificate(*c) // Building a TLS configuration reports an invalid key pair.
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

// ReplaceCertificate rewrites a user's or a node's configuration file with the key pair that issue obtains. If
// that also reports that the cluster allows issuers, a catalog replica's file loses the CA key.
func ReplaceCertificate(path string, issue func(Client) (_ auth.KeyPair, allowsIssuers bool, _ error)) error {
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
	issued, allowsIssuers, err := issue(client)
	if err == nil && allowsIssuers {
		err = replaceCAKey(document, client.Credentials)
	}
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
