package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"path"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

// Client is what a user or a node needs to call a cluster.
type Client struct {
	FormatVersion int `toml:"format_version"`
	// Catalogs are the HOST:PORT addresses of the catalog replicas.
	Catalogs []string `toml:"catalogs"`
	// MountPoint is where the studio's machines mount the store's root.
	MountPoint string `toml:"mount_point,omitempty"`
	Credentials
}

// GetMountPoint returns MountPoint in its canonical form, or "".
func (c Client) GetMountPoint() string {
	if c.MountPoint == "" {
		return ""
	}
	return path.Clean(c.MountPoint)
}

// LoadClient reads a user's configuration file.
func LoadClient(path string) (Client, error) {
	var client Client
	err := Load(path, &client)
	client.watchFile(path)
	return client, err
}

// Validate implements Document.
func (c Client) Validate() error {
	switch {
	case len(c.Catalogs) == 0:
		return newMissingKeyError("catalogs")
	case c.ClusterID == "":
		return newMissingKeyError("cluster_id")
	case c.Name == "":
		return newMissingKeyError("name")
	case c.MountPoint != "" && !path.IsAbs(c.MountPoint):
		return fmt.Errorf("mount_point=%q is not an absolute path", c.MountPoint)
	}
	for _, address := range c.Catalogs {
		if err := ValidateAddress("catalogs", address); err != nil {
			return err
		}
	}
	if _, err := rpc.ParseRole(c.Role); err != nil {
		// The class is dropped, because an invalid file is not an invalid argument of the caller.
		return errors.New(err.Error())
	}
	return nil
}

// Credentials identify a user or a node to one cluster.
type Credentials struct {
	ClusterID string `toml:"cluster_id"`
	// Insecure disables TLS. Servers then trust Name and Role; otherwise they read both from Certificate.
	Insecure bool   `toml:"insecure,omitempty"`
	Name     string `toml:"name"`
	Role     string `toml:"role"`
	// Kind is set for a proxy. Like Name and Role, servers trust it only in an insecure cluster.
	Kind rpc.NodeKind `toml:"kind,omitempty"`
	// CredentialID is set for a user that `cowstore user add` created.
	CredentialID uint64 `toml:"credential_id,omitzero"`
	// CA, Certificate and Key are PEM-encoded.
	CA          string `toml:"ca,omitempty"`
	Certificate string `toml:"certificate,omitempty"`
	Key         string `toml:"key,omitempty" json:"-"`

	// Source is nil unless the credentials were loaded from a file.
	Source *CertificateFile `toml:"-" json:"-"`
}

// String omits Key, so that formatting a configuration leaks no secret.
func (c Credentials) String() string {
	return fmt.Sprintf("name=%s role=%s cluster_id=%s", c.Name, c.Role, c.ClusterID)
}

// Peer returns the identity that the credentials claim. An invalid Role gets the lowest privilege.
func (c Credentials) Peer() rpc.Peer {
	role, _ := rpc.ParseRole(c.Role)
	return rpc.Peer{Name: c.Name, Role: role, CredentialID: c.CredentialID, Kind: c.Kind}
}

// ClientTLS returns the configuration for outgoing connections, or nil if the cluster is insecure.
func (c Credentials) ClientTLS() (*tls.Config, error) { return c.buildTLS(auth.NewClientTLS) }

// ServerTLS returns the configuration for incoming connections, or nil if the cluster is insecure.
func (c Credentials) ServerTLS() (*tls.Config, error) { return c.buildTLS(auth.NewServerTLS) }

func (c Credentials) buildTLS(build func(string, auth.KeyPair) (*tls.Config, error)) (*tls.Config, error) {
	if c.Insecure {
		return nil, nil
	}
	configuration, err := build(c.CA, auth.KeyPair{Certificate: c.Certificate, Key: c.Key})
	if err != nil {
		return nil, errcode.PermissionDenied.Errorf("credentials of %q: %w", c.Name, err)
	}
	c.enableReload(configuration)
	return configuration, nil
}
