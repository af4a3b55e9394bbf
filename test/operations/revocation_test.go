package operations_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// addAdmin returns the path of the new administrator's configuration.
func (f *fixture) addAdmin(name string) string {
	path := filepath.Join(f.t.TempDir(), name+".toml")
	f.MustRun(f.t, "user", "add", name, "--admin", "--output", path)
	return path
}

func TestCatalogRefusesARevokedAdministratorAtOnce(t *testing.T) {
	f := startFixture(t, 3)
	f.addAdmin("next")
	admin, err := f.OpenConnection()
	require.NoError(t, err)
	defer admin.Close()
	revoked := &protocol.RevokeUserRequest{Name: "admin"}
	_, err = catalogclient.Call(t.Context(), admin.Catalog, protocol.RevokeUser, revoked)
	require.NoError(t, err)
	added := &protocol.User{Name: "added", CredentialId: 1, Admin: true}
	_, err = catalogclient.Call(t.Context(), admin.Catalog, protocol.AddUser, added)
	require.ErrorContains(t, err, "are revoked")
	_, err = catalogclient.Call(t.Context(), admin.Catalog, protocol.Lookup, &protocol.LookupRequest{Path: "/"})
	require.ErrorContains(t, err, "are revoked")
}

func TestRebootedReplicasRefuseARevokedAdministrator(t *testing.T) {
	f := startFixture(t, 3)
	configPath, replicas := f.addAdmin("former"), f.listNodes(catalogRole)
	// The first replica has the revocation only in its log, and the second not at all.
	f.killNodes(replicas[1])
	f.openLease()
	f.MustRun(t, "user", "revoke", "former")
	f.waitForSavedRevocation()
	f.killNodes(replicas[0], replicas[2])
	require.NoError(t, os.RemoveAll(f.loadReplicaConfig(replicas[0].Name).MarkerDirectory))
	requireRefusal := func(name string) {
		require.Contains(t, f.MustFail(t, exitRefused, "catalog", "trust-disk", name, "--config", configPath), "are revoked")
	}
	for _, index := range []int{1, 0} {
		f.startNodes(replicas[index])
		waitUntil(t, "the replica answers", func() bool { return f.Run(t, "catalog", "ls").ExitCode == 0 })
		requireRefusal(replicas[index].Name)
		f.killNodes(append(f.listNodes(blockServerRole), replicas[index])...)
	}
}

func TestRestoreOfANewerBackupReturnsItsUsers(t *testing.T) {
	f := startFixture(t, 3)
	olderPath, configPath := f.downloadBackup(), f.addAdmin("added")
	newerPath := f.downloadBackup()
	revokedPath := f.addAdmin("revoked")
	f.MustRun(t, "user", "revoke", "revoked")
	f.waitForSavedRevocation()
	f.destroyCatalog()
	f.restoreCatalog(olderPath)
	f.waitForSavedList(func(saved *protocol.RevocationList) bool {
		return len(saved.GetCredentialIds())+len(saved.GetRestrictions()) == 2
	})
	f.destroyCatalog()
	f.restoreCatalog(newerPath)
	f.MustRun(t, "user", "ls", "--config", configPath)
	f.MustFail(t, exitRefused, "user", "ls", "--config", revokedPath)
}

func TestForcedRestoreAdoptsRevocationsOnceTheServersReturn(t *testing.T) {
	f := startFixture(t, 3)
	readerPath := filepath.Join(t.TempDir(), "reader.toml")
	f.MustRun(t, "user", "add", "reader", "--output", readerPath)
	f.MustRun(t, "grant", "reader", "read", "/")
	f.MustRun(t, "mkdir", "/secret")
	backupPath, addedPath, servers := f.downloadBackup(), f.addAdmin("added"), f.listNodes(blockServerRole)
	f.MustRun(t, "grant", "reader", "none", "/secret")
	f.MustRun(t, "user", "revoke", "admin")
	f.waitForSavedRevocation()
	f.destroyCatalog()
	f.killNodes(servers...)
	f.MustRun(t, append(f.newRestoreArguments(backupPath), "--force")...)
	f.startNodes(f.listNodes(catalogRole)...)
	f.startNodes(servers...)
	waitUntil(t, "the reader has lost the grant", func() bool {
		return strings.Contains(f.Run(t, "ls", "/secret", "--config", readerPath).Stderr, "no read grant")
	})
	for _, path := range []string{f.AdminConfigPath(), addedPath} {
		require.Contains(t, f.MustFail(t, exitRefused, "user", "ls", "--config", path), "are revoked")
	}
}

func TestLossOfAccessOutlastsARestoreUnlessItsCommandWarns(t *testing.T) {
	f := startFixture(t, 3)
	f.MustRun(t, "user", "add", "reader", "--output", filepath.Join(t.TempDir(), "reader.toml"))
	f.MustRun(t, "grant", "reader", "read", "/")
	f.addAdmin("first")
	configPath, backupPath, servers := f.addAdmin("second"), f.downloadBackup(), f.listNodes(blockServerRole)
	waitUntil(t, "every server is a witness", func() bool {
		return len(f.fetchMembership(servers[0]).GetWitnesses()) == len(servers)
	})
	f.killNodes(servers[:2]...)
	require.Empty(t, f.Run(t, "grant", "reader", "write", "/show").Stderr)
	var commands sync.WaitGroup
	for _, arguments := range [][]string{{"user", "revoke", "first"}, {"grant", "reader", "none", "/secret"}} {
		commands.Go(func() {
			result := f.Run(t, append(arguments, "--timeout", "8s")...)
			assert.Zero(t, result.ExitCode)
			assert.Contains(t, result.Stderr, "a restore of the catalog would undo it")
			assert.Contains(t, result.Stderr, servers[0].Name)
		})
	}
	commands.Wait()

	f.startNodes(servers[1])
	require.Empty(t, f.Run(t, "user", "revoke", "second").Stderr)
	f.destroyCatalog()
	f.killNodes(servers[2])
	f.startNodes(servers[0])
	restore := f.newRestoreArguments(backupPath)
	waitUntil(t, "the restore succeeds", func() bool { return f.Run(t, restore...).ExitCode == 0 })
	f.startNodes(f.listNodes(catalogRole)...)
	require.Contains(t, f.MustFail(t, exitRefused, "user", "ls", "--config", configPath), "are revoked")
}

// fetchMembership returns the one that server has stored.
func (f *fixture) fetchMembership(server devcluster.Node) *consensuspb.Membership {
	cluster, err := connection.Open(f.loadReplicaConfig(f.listNodes(catalogRole)[0].Name).Client, clustertest.Timeout)
	require.NoError(f.t, err)
	defer cluster.Close()
	stored, _ := protocol.SyncWitness.Call(f.t.Context(), cluster.Caller, server.Address, &protocol.SyncWitnessRequest{})
	membership, _ := new(consensuspb.Membership).SelectNewest(stored.GetRecord())
	return membership
}

func TestRestoreReadmitsNoRemovedReplica(t *testing.T) {
	f := startFixture(t, 3)
	backupPath, replicas := f.downloadBackup(), f.listNodes(catalogRole)
	f.MustRun(t, "catalog", "remove", replicas[2].Name)
	for _, server := range f.listNodes(blockServerRole) {
		waitUntil(t, "the witness has the removal", func() bool { return len(f.fetchMembership(server).GetMembers()) == 2 })
	}
	f.destroyCatalog()
	require.Contains(t, f.MustFail(t, exitConflict, f.newRestoreArguments(backupPath)...), replicas[2].Name+" was removed")
}
