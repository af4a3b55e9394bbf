package operations_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// waitForWitnessCount waits until the first block server has stored a membership with that many witnesses.
func (f *fixture) waitForWitnessCount(expected int) {
	cluster, err := connection.Open(f.loadReplicaConfig(f.listNodes(catalogRole)[0].Name).Client, clustertest.Timeout)
	require.NoError(f.t, err)
	defer cluster.Close()
	address := f.listNodes(blockServerRole)[0].Address
	waitUntil(f.t, "the membership has the expected witnesses", func() bool {
		state, _ := protocol.SyncWitness.Call(f.t.Context(), cluster.Caller, address, &protocol.SyncWitnessRequest{})
		membership, _ := new(consensuspb.Membership).SelectNewest(state.GetRecord())
		return len(membership.Witnesses) == expected
	})
}

func TestRestoreAtNewAddressesIsRefusedBesideARunningCatalog(t *testing.T) {
	f := startFixture(t, 3)
	authority, directory := readText(t, filepath.Join(filepath.Dir(f.AdminConfigPath()), "authority.toml")), t.TempDir()
	authority = strings.ReplaceAll(authority, "127.0.0.1:", "127.0.0.2:")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "authority.toml"), []byte(authority), 0o600))
	require.Contains(t, f.MustFail(t, exitConflict, "catalog", "restore", f.downloadBackup(), "--dir", directory),
		"is running at 127.0.0.1:")
	f.putFile("/file", 1)
}

func TestRemovedServerThatStillRunsIsNoWitness(t *testing.T) {
	f := startFixture(t, 4)
	f.waitForWitnessCount(4)
	name := f.listNodes(blockServerRole)[3].Name
	f.MustRun(t, "server", "drain", name)
	f.MustRun(t, "server", "remove", name)
	f.waitForWitnessCount(3)
}

func TestRestoreNeedsOnlyAMajorityOfWritableWitnesses(t *testing.T) {
	f := startFixture(t, 3)
	f.putFile("/file", 1)
	f.waitForWitnessCount(3)
	backupPath := f.downloadBackup()
	f.destroyCatalog()
	recordPath := filepath.Join(f.listNodes(blockServerRole)[2].DataDirectory, "WITNESS")
	require.NoError(t, os.Remove(recordPath))
	require.NoError(t, os.Mkdir(recordPath, 0o700))
	f.restoreCatalog(backupPath)
	f.requireContent("/file")
}

func TestBackupDirectoryThatLacksTheLastBackupIsReported(t *testing.T) {
	f := startFixture(t, 3)
	directory := t.TempDir()
	f.MustRun(t, "catalog", "backup-schedule", "--directory", directory)
	for _, path := range listBackups(t, directory) {
		require.NoError(t, os.Remove(path)) // As an archiver would.
	}
	f.MustRun(t, "gc", "run", "--wait")
	// The replacement is repeated, because a backup that was in progress may have marked the new directory.
	f.WaitUntil(t, func(status *protocol.ClusterStatus) bool {
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, t.TempDir(), unix.AT_FDCWD, directory, unix.RENAME_EXCHANGE))
		return strings.Contains(status.String(), "not the one that received the last backup")
	})
}
