// Package provision creates a cluster's identity and issues the configuration of its nodes and users.
//
// Everything is written below one cluster directory:
//
//	authority.toml   the CA key and the lease token key
//	admin.toml       the administrator's client configuration
//	nodes.jsonl      the addresses and failure domains in use
//	NAME/node.toml   the configuration of node NAME
//	NAME/data        its default data directory
package provision

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// Names inside a cluster directory and a node's directory.
const (
	AuthorityFileName = "authority.toml"
	AdminFileName     = "admin.toml"
	NodeFileName      = "node.toml"
	DataDirectoryName = "data"
)

// Authority is the content of authority.toml. Whoever holds it can issue any identity of the cluster.
type Authority struct {
	FormatVersion int             `toml:"format_version"`
	ClusterID     string          `toml:"cluster_id"`
	Insecure      bool            `toml:"insecure,omitempty"`
	TokenKey      config.Secret   `toml:"token_key"`
	CA            string          `toml:"ca,omitempty"`
	CAKey         string          `toml:"ca_key,omitempty"`
	Members       []config.Member `toml:"members"`

	directory string
}

func newAuthority(directory string, members []config.Member, insecure bool) (*Authority, error) {
	authority := &Authority{
		FormatVersion: config.FormatVersion,
		ClusterID:     strings.ToLower(rand.Text()),
		Insecure:      insecure,
		TokenKey:      make(config.Secret, config.TokenKeySize),
		Members:       members,
		directory:     directory,
	}
	rand.Read(authority.TokenKey)
	if insecure {
		return authority, nil
	}
	ca, err := auth.NewAuthority(authority.ClusterID)
	authority.CA, authority.CAKey = ca.Certificate, ca.Key
	return authority, err
}

// Open reads the authority of the cluster that was created in directory.
func Open(directory string) (*Authority, error) {
	authority := &Authority{directory: directory}
	if err := config.Load(filepath.Join(directory, AuthorityFileName), authority); err != nil {
		return nil, fmt.Errorf("open the directory that `cowstore init` created: %w", err)
	}
	return authority, nil
}

// Validate implements config.Document.
func (a *Authority) Validate() error {
	if !a.Insecure && (a.CA == "" || a.CAKey == "") {
		return errors.New(`key "ca" or "ca_key" is missing`)
	}
	if err := config.ValidateName(a.ClusterID); err != nil {
		return fmt.Errorf("cluster_id: %w", err)
	}
	return config.ValidateMembers(a.Members)
}

// IssueClient returns a client configuration with a new key and certificate for peer.
func (a *Authority) IssueClient(peer rpc.Peer) (config.Client, error) {
	client := config.Client{
		FormatVersion: config.FormatVersion,
		Credentials: config.Credentials{
			ClusterID: a.ClusterID, Insecure: a.Insecure, Name: peer.Name, Role: peer.Role.String(),
		},
	}
	for _, member := range a.Members {
		client.Catalogs = append(client.Catalogs, member.Address)
	}
	if a.Insecure {
		client.CredentialID = peer.CredentialID
		return client, nil
	}
	identity, err := auth.IssueCertificate(auth.KeyPair{Certificate: a.CA, Key: a.CAKey}, peer)
	client.CA = a.CA
	client.Certificate = identity.Certificate
	client.Key = identity.Key
	return client, err
}

// save writes authority.toml, and an admin.toml that lists the current members.
func (a *Authority) save() error {
	admin, err := a.IssueClient(rpc.Peer{Name: access.InitialAdminName, Role: rpc.RoleAdmin})
	if err != nil {
		return err
	}
	if err := config.Update(filepath.Join(a.directory, AuthorityFileName), a); err != nil {
		return err
	}
	return config.Update(filepath.Join(a.directory, AdminFileName), admin)
}
