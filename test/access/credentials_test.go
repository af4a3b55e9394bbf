package access_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestRevocationReachesOpenConnectionsAndIsPermanent(t *testing.T) {
	t.Parallel()
	for _, insecure := range []bool{false, true} {
		t.Run(fmt.Sprintf("insecure=%t", insecure), func(t *testing.T) {
			options := newOptions()
			options.Insecure = insecure
			cluster := clustertest.Start(t, options)
			revoked := addUser(t, cluster, "mira", "/show")
			revoked.runCommand(0, "put", writeLocalFile(t, 1), "/show/scene")
			cluster.MustFail(t, exitConflict, "user", "add", "mira", "--output", filepath.Join(t.TempDir(), "second.toml"))
			cluster.MustFail(t, exitFailure, "user", "add", "noor", "--output", revoked.configPath)
			_, address, request := revoked.locateRoot("/show/scene")
			require.NoError(t, revoked.getBlock(address, request))
			if !insecure {
				revoked.runCommand(0, "renew-certificate")
			}

			cluster.MustRun(t, "user", "revoke", "mira")
			start := time.Now()
			requireDenied(revoked, protocol.Lookup, &protocol.LookupRequest{Path: "/show/scene"})
			isDenied := func() bool { return errors.Is(revoked.getBlock(address, request), errcode.PermissionDenied) }
			require.Eventually(t, isDenied, clustertest.Timeout, pollInterval)
			t.Logf("the block server refused after %s", time.Since(start))

			successor := addUser(t, cluster, "mira", "/show")
			successor.runCommand(0, "get", "/show/scene", "-")
			revoked.runCommand(exitRefused, "get", "/show/scene", "-")

			// The block server restarts while no catalog replica runs.
			nodes := listNodes(t, cluster)
			require.NoError(t, cluster.Down(t.Context()))
			index := slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Address == address })
			require.NoError(t, cluster.StartNode(t.Context(), nodes[index].Name))
			require.Eventually(t, func() bool { return errors.Is(revoked.getBlock(address, request), errcode.Unavailable) },
				clustertest.Timeout, pollInterval)
			require.NoError(t, cluster.Up(t.Context()))
			require.Eventually(t, isDenied, clustertest.Timeout, pollInterval)
			successor.runCommand(0, "get", "/show/scene", "-")
		})
	}
}

func TestNodesPresentRenewedCertificatesAndLogNoSecret(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	artist := addUser(t, cluster, "artist", "/show")
	clientTLS, err := artist.Config.ClientTLS()
	require.NoError(t, err)
	fetchCertificate := func(address string) []byte {
		socket, err := tls.Dial("tcp", address, clientTLS)
		require.NoError(t, err)
		defer socket.Close()
		return socket.ConnectionState().PeerCertificates[0].Raw
	}
	configPaths := []string{artist.configPath, cluster.AdminConfigPath()}
	for _, node := range listNodes(t, cluster) {
		previous := fetchCertificate(node.Address)
		cluster.MustRun(t, "renew-certificate", "--config", getNodeConfigPath(cluster, node))
		require.NotEqual(t, previous, fetchCertificate(node.Address))
		configPaths = append(configPaths, getNodeConfigPath(cluster, node))
	}
	artist.runCommand(0, "renew-certificate")
	artist.runCommand(0, "put", writeLocalFile(t, 1), "/show/scene")
	require.NoError(t, cluster.Down(t.Context()))
	require.NoError(t, cluster.Up(t.Context()), "the rewritten files must load")

	logs := cluster.MustRun(t, "audit")
	for _, node := range listNodes(t, cluster) {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		logs += string(log)
	}
	for _, path := range configPaths {
		requireSecretsAreProtected(t, path, "key", logs)
	}
	authorityPath := filepath.Join(filepath.Dir(cluster.AdminConfigPath()), provision.AuthorityFileName)
	requireSecretsAreProtected(t, authorityPath, "ca_key", logs)
}

func requireSecretsAreProtected(t *testing.T, configPath, requiredKey, logs string) {
	info, err := os.Stat(configPath)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode(), configPath)
	var document map[string]any
	_, err = toml.DecodeFile(configPath, &document)
	require.NoError(t, err)
	require.Contains(t, document, requiredKey)
	for _, key := range []string{"key", "ca_key", "issuer_key", "backup_key", "token_key"} {
		secret, _ := document[key].(string)
		for line := range strings.Lines(secret) {
			require.NotContains(t, logs, strings.TrimSpace(line))
		}
	}
}

func TestAuditLogIsCompleteAcrossALeaderChange(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	artist := addUser(t, cluster, "artist", "/show")
	artist.runCommand(0, "put", writeLocalFile(t, 1), "/show/a")
	operatorPath := filepath.Join(t.TempDir(), "operator.toml")
	cluster.MustRun(t, "user", "add", "operator", "--admin", "--output", operatorPath)
	require.NoError(t, cluster.KillNode(t.Context(), cluster.WaitUntilHealthy(t).Leader))
	artist.runCommand(0, "mv", "/show/a", "/show/b")
	artist.runCommand(0, "rm", "/show/b")
	openUser(t, operatorPath).runCommand(0, "gc", "pause")

	type record struct{ User, Action, Path string }
	var records []record
	cluster.RunJSON(t, &records, "audit", "--after", "0")
	expected := []record{
		{"admin", "AddUser", ""}, {"admin", "SetGrant", ""}, {"artist", "write", "/show/a"}, {"admin", "AddUser", ""},
		{"artist", "rename", "/show/b"}, {"artist", "remove", "/show/b"}, {"operator", "ConfigureGC", ""},
	}
	// An administrative call that is resent is recorded again.
	require.Equal(t, expected, slices.Compact(records))
	cluster.RunJSON(t, &records, "audit", "--limit", "1")
	require.Equal(t, expected[6:], records)
}
