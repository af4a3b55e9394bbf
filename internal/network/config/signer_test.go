package config

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

func TestRenewalReplacesTheCAKeyOnceTheClusterAllowsIssuers(t *testing.T) {
	authority, err := auth.NewAuthority("test")
	require.NoError(t, err)
	path, address := filepath.Join(t.TempDir(), "node.toml"), "127.0.0.1:1"
	original := Catalog{
		DataDirectory: "data", MarkerDirectory: "marker", Signer: Signer{CAKey: authority.Key},
		Members: []Member{{Name: "c1", Address: address}},
		Node: Node{Address: address, TokenKey: make(Secret, TokenKeySize), Client: Client{
			FormatVersion: FormatVersion, Catalogs: []string{address},
			Credentials: Credentials{ClusterID: "test", Name: "c1", Role: "server", CA: authority.Certificate},
		}},
	}
	require.NoError(t, Save(path, original))
	expectedKey, err := original.GetBackupKey()
	require.NoError(t, err)
	for _, allowsIssuers := range []bool{false, true, true} {
		require.NoError(t, ReplaceCertificate(path, func(Client) (auth.KeyPair, bool, error) {
			issued, err := auth.IssueCertificate(authority, rpc.Peer{Name: "c1", Role: rpc.RoleServer})
			return issued, allowsIssuers, err
		}))
		renewed, err := LoadCatalog(path)
		require.NoError(t, err)
		require.Equal(t, allowsIssuers, renewed.CAKey == "")
		backupKey, err := renewed.GetBackupKey()
		require.NoError(t, err)
		require.Equal(t, expectedKey, backupKey)
		issued, err := auth.IssueCertificate(renewed.GetIssuer(), rpc.Peer{Name: "mira"})
		require.NoError(t, err)
		require.NoError(t, issued.Verify(authority.Certificate))
	}
}
