package config

import (
	"cmp"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

func TestRenewalKeepsAWorkingConfiguration(t *testing.T) {
	authority, err := auth.NewAuthority("test")
	require.NoError(t, err)
	issued, err := auth.IssueCertificate(authority, rpc.Peer{Name: "alice"})
	require.NoError(t, err)
	issue := func(Client) (auth.KeyPair, bool, error) { return issued, true, nil }
	target, link := filepath.Join(t.TempDir(), "alice.toml"), filepath.Join(t.TempDir(), "link.toml")
	require.NoError(t, Save(target, Client{FormatVersion, []string{"127.0.0.1:1"}, "", Credentials{
		ClusterID: "test", Name: "alice", Role: "user", CA: authority.Certificate, Key: "previous",
	}}))
	// Only root can give a file to another user.
	ownerID := cmp.Or(os.Getuid(), 1234)
	require.NoError(t, errors.Join(os.Symlink(target, link), os.Chown(target, ownerID, -1), os.Chmod(target, 0o640)))
	requireKey := func(t *testing.T, expected string) {
		client, err := LoadClient(target)
		require.NoError(t, err)
		require.Equal(t, expected, client.Key)
	}

	// The clock of a synctest bubble starts in 2000, before the certificate is valid.
	synctest.Test(t, func(t *testing.T) {
		require.ErrorContains(t, ReplaceCertificate(link, issue), "clock")
		requireKey(t, "previous")
	})

	require.NoError(t, ReplaceCertificate(link, issue))
	requireKey(t, issued.Key)
	info, err := os.Stat(link)
	require.NoError(t, err)
	require.EqualValues(t, 0o640, info.Mode())
	require.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid)
}

func TestClientPresentsTheRenewedCertificateOfItsOwnNameOnly(t *testing.T) {
	authority, err := auth.NewAuthority("test")
	require.NoError(t, err)
	path, modifiedTime := filepath.Join(t.TempDir(), "alice.toml"), time.Now()
	saveCertificate := func(name string) [][]byte {
		issued, err := auth.IssueCertificate(authority, rpc.Peer{Name: name})
		require.NoError(t, err)
		require.NoError(t, Update(path, Client{FormatVersion, []string{"127.0.0.1:1"}, "", Credentials{
			ClusterID: "test", Name: name, Role: "user", CA: authority.Certificate,
			Certificate: issued.Certificate, Key: issued.Key,
		}}))
		modifiedTime = modifiedTime.Add(time.Minute)
		require.NoError(t, os.Chtimes(path, modifiedTime, modifiedTime))
		parsed, err := tls.X509KeyPair([]byte(issued.Certificate), []byte(issued.Key))
		require.NoError(t, err)
		return parsed.Certificate
	}
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	saveCertificate("alice")
	client, err := LoadClient(path)
	require.NoError(t, err)
	configuration, err := client.ClientTLS()
	require.NoError(t, err)
	expected := saveCertificate("alice")
	for range 2 {
		presented, err := configuration.GetClientCertificate(nil)
		require.NoError(t, err)
		require.Equal(t, expected, presented.Certificate)
		saveCertificate("bob")
	}
}

// saveClientOfCluster writes the configuration of a user of a new cluster.
func saveClientOfCluster(t *testing.T, path, clusterID string) {
	authority, err := auth.NewAuthority(clusterID)
	require.NoError(t, err)
	issued, err := auth.IssueCertificate(authority, rpc.Peer{Name: "alice"})
	require.NoError(t, err)
	require.NoError(t, Save(path, Client{FormatVersion, []string{"127.0.0.1:1"}, "", Credentials{
		ClusterID: clusterID, Name: "alice", Role: "user", CA: authority.Certificate,
		Certificate: issued.Certificate, Key: issued.Key,
	}}))
}

func TestCertificateOfAnotherClusterIsNotLoaded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "alice.toml")
	saveClientOfCluster(t, path, "first")
	client, err := LoadClient(path)
	require.NoError(t, err)
	expected := client.GetCertificate().Certificate
	saveClientOfCluster(t, path, "second")
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Minute)))
	require.Equal(t, expected, client.GetCertificate().Certificate)
}

func TestFileThatBlocksReadersDelaysNoHandshake(t *testing.T) {
	path := filepath.Join(t.TempDir(), "alice.toml")
	saveClientOfCluster(t, path, "test")
	client, err := LoadClient(path)
	require.NoError(t, errors.Join(err, os.Remove(path), syscall.Mkfifo(path, 0o600)))
	require.Eventually(t, func() bool { return client.GetCertificate() != nil }, 30*time.Second, time.Millisecond)
}
