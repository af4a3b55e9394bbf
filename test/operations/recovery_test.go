package operations_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestTrustingADiskThatIsBehindBeginsAnEra(t *testing.T) {
	f := startFixture(t, 3)
	replicas := f.listNodes(catalogRole)
	f.WaitUntilHealthy(t)
	f.killNodes(replicas[2])
	lostVersion, lostLease := f.putFile("/lost", 1), f.openLease()
	f.killNodes(replicas[:2]...)
	for _, replica := range replicas[:2] {
		require.NoError(t, os.RemoveAll(replica.DataDirectory))
	}
	f.startNodes(replicas...)
	waitUntil(t, "status names the empty disks", func() bool {
		return strings.Contains(f.Run(t, "status").Stdout, "have an empty or old disk: catalog-1, catalog-2")
	})

	f.MustRun(t, "catalog", "trust-disk", replicas[2].Name)
	require.True(t, hasAlert("catalog_restored")(f.WaitUntilHealthy(t)))
	require.Greater(t, f.putFile("/file", 1), lostVersion+1000)
	require.Greater(t, f.openLease(), lostLease+1000)
	f.requireContent("/file")
	f.MustFail(t, exitConflict, "gc", "resume")
	f.MustRun(t, "verify")
	f.MustRun(t, "gc", "resume")
}

func TestBackupsOfEarlierErasAreKeptUntilGCResumes(t *testing.T) {
	f := startFixture(t, 3)
	directory := t.TempDir()
	f.MustRun(t, "catalog", "backup-schedule", "--directory", directory, "--keep", "1", "--interval", "1s")
	waitUntil(t, "a backup exists", func() bool { return len(listBackups(t, directory)) > 0 })
	f.destroyCatalog()
	earlierPaths := listBackups(t, directory)
	f.restoreCatalog(earlierPaths[0])

	// Each backup follows the rotation of the one before it.
	newPaths := map[string]bool{}
	waitUntil(t, "the new era has written two backups", func() bool {
		newPaths[callCatalog(f, protocol.GetBackupStatus, &protocol.Empty{}).Newest.GetPath()] = true
		delete(newPaths, "")
		return len(newPaths) >= 2
	})
	require.Subset(t, listBackups(t, directory), earlierPaths)

	f.MustRun(t, "verify")
	f.MustRun(t, "gc", "resume")
	waitUntil(t, "the earlier backups are deleted", func() bool {
		return !slices.Contains(listBackups(t, directory), earlierPaths[0])
	})
}

func TestBackupOfALoneSurvivorHasItsWholeLog(t *testing.T) {
	f := startFixture(t, 3)
	replicas := f.listNodes(catalogRole)
	f.WaitUntilHealthy(t)
	f.killNodes(replicas[0])
	f.putFile("/file", 1)
	// The survivor's state reverts to its last sync, and it applies nothing without its marker.
	f.killNodes(replicas[1:]...)
	survivor := f.loadReplicaConfig(replicas[2].Name)
	markerName := raftlog.NewOwner(survivor.ClusterID, survivor.Name).FormatMarkerName()
	require.NoError(t, os.Remove(filepath.Join(survivor.MarkerDirectory, markerName)))
	f.startNodes(replicas[2])
	waitUntil(t, "the survivor answers", func() bool {
		return strings.Contains(f.Run(t, "catalog", "ls").Stdout, "recovering")
	})

	path := filepath.Join(t.TempDir(), "survivor.backup")
	result := f.Run(t, "catalog", "backup", path, "--timeout", "3s")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, `unconfirmed backup of replica "catalog-3"`)
	require.Contains(t, f.Run(t, "catalog", "backup", path, "--timeout", "1s").Stderr, "needs a new file")

	f.destroyCatalog()
	f.restoreCatalog(path)
	f.requireContent("/file")
}

func TestUnconfirmedBackupIsAuditedAfterItsReplicaRestarts(t *testing.T) {
	f := startFixture(t, 3)
	replicas := f.listNodes(catalogRole)
	f.killNodes(replicas...)
	f.startNodes(replicas[0])
	path := filepath.Join(t.TempDir(), "unconfirmed.backup")
	waitUntil(t, "the download succeeds", func() bool {
		return f.Run(t, "catalog", "backup", path, "--timeout", "2s").ExitCode == 0
	})
	waitUntil(t, "the record is saved", func() bool {
		_, err := os.Stat(filepath.Join(replicas[0].DataDirectory, "AUDIT"))
		return err == nil
	})
	f.killNodes(replicas[0])
	f.startNodes(replicas...)
	waitUntil(t, "the audit log has the download", func() bool {
		return strings.Contains(f.Run(t, "audit", "--json").Stdout, "is_unconfirmed")
	})
}
