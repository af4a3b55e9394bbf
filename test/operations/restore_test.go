package operations_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func (f *fixture) destroyCatalog() {
	for _, replica := range f.listNodes(catalogRole) {
		f.killNodes(replica)
		require.NoError(f.t, os.RemoveAll(replica.DataDirectory))
	}
}

func (f *fixture) newRestoreArguments(backupPath string) []string {
	return []string{"catalog", "restore", backupPath, "--dir", filepath.Dir(f.AdminConfigPath())}
}

func (f *fixture) restoreCatalog(backupPath string) {
	f.MustRun(f.t, f.newRestoreArguments(backupPath)...)
	require.NoError(f.t, f.Up(f.t.Context()))
}

func (f *fixture) waitForSavedRevocation() {
	f.waitForSavedList(func(saved *protocol.RevocationList) bool { return len(saved.GetCredentialIds()) == 1 })
}

// waitForSavedList asks every block server as a restore does, with a node's identity.
func (f *fixture) waitForSavedList(condition func(*protocol.RevocationList) bool) {
	cluster, err := connection.Open(f.loadReplicaConfig(f.listNodes(catalogRole)[0].Name).Client, clustertest.Timeout)
	require.NoError(f.t, err)
	defer cluster.Close()
	for _, server := range f.listNodes(blockServerRole) {
		waitUntil(f.t, server.Name+" has saved the revocation", func() bool {
			saved, _ := protocol.GetSavedRevocations.Call(f.t.Context(), cluster.Caller, server.Address, &protocol.Empty{})
			return condition(saved)
		})
	}
}

func (f *fixture) downloadBackup() string {
	path := filepath.Join(f.t.TempDir(), "manual.backup")
	f.MustRun(f.t, "catalog", "backup", path)
	return path
}

func (f *fixture) addBlockServers(count int) {
	for range count {
		_, err := f.AddBlockServer(f.t.Context())
		require.NoError(f.t, err)
	}
	nodes, err := f.ListNodes()
	require.NoError(f.t, err)
	f.WaitUntil(f.t, func(status *protocol.ClusterStatus) bool { return len(status.Nodes) == len(nodes) })
}

func (f *fixture) openLease() uint64 {
	return callCatalog(f, protocol.OpenLease, &protocol.ClientInfo{}).Lease
}

func (f *fixture) listRoutes() []*protocol.Route {
	return callCatalog(f, protocol.GetRoutes, &protocol.GetRoutesRequest{}).Routes
}

func (f *fixture) waitUntilFreed(byteCount uint64) {
	waitUntil(f.t, fmt.Sprintf("freed_bytes >= %d", byteCount), func() bool {
		return f.getGCStatus().FreedBytes >= byteCount
	})
}

func listBackups(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*.backup"))
	require.NoError(t, err)
	return paths
}

// After the backup, servers join, partitions are created and moved, and cycles run. The block servers and one client
// keep running through the loss and the restore, with all that they have cached.
func TestRestoreAfterTheClusterChanged(t *testing.T) {
	f := startFixture(t, 3)
	f.putFile("/kept", 100)
	backupPath, backupPartitionCount := f.downloadBackup(), len(f.listRoutes())

	f.addBlockServers(3)
	waitUntil(t, "partitions are created", func() bool { return len(f.listRoutes()) > backupPartitionCount })
	f.MustRun(t, "server", "drain", f.listNodes(blockServerRole)[0].Name)
	const lostBlockCount = 200
	lostVersion, lostLease := f.putFile("/lost", lostBlockCount), f.openLease()
	client := f.Dial(t)
	_, err := client.Stat(t.Context(), "/lost")
	require.NoError(t, err)
	f.MustRun(t, "gc", "run", "--wait")
	lostCycle, lostRoutes := f.getGCStatus().ReleasedCycle, f.listRoutes()

	require.Contains(t, f.MustFail(t, exitConflict, f.newRestoreArguments(backupPath)...), "is running")
	f.destroyCatalog()
	f.restoreCatalog(backupPath)

	f.requireContent("/kept")
	_, err = client.Stat(t.Context(), "/lost")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Greater(t, f.putFile("/new", 100), lostVersion)
	require.Greater(t, f.openLease(), lostLease)
	waitUntil(t, "the later partitions are adopted", func() bool { return len(f.listRoutes()) >= len(lostRoutes) })
	for index, route := range f.listRoutes()[:len(lostRoutes)] {
		require.Greater(t, route.Generation, lostRoutes[index].Generation)
	}
	require.True(t, hasAlert("catalog_restored")(f.WaitUntilHealthy(t)))
	restored := f.getGCStatus()
	require.True(t, restored.Paused)
	require.Less(t, restored.FreedBytes, uint64(lostBlockCount*clustertest.BlockSize))

	require.Contains(t, f.MustFail(t, exitConflict, "gc", "resume"), "cowstore verify")
	f.MustRun(t, "verify")
	f.MustRun(t, "gc", "resume")
	f.waitUntilFreed(restored.FreedBytes + block.ReplicaCount*lostBlockCount*clustertest.BlockSize)
	waitUntil(t, "every replica has swept a new cycle", func() bool { return f.getGCStatus().SweptCycle > lostCycle+1000 })
	waitUntil(t, "the surplus copies are dropped", func() bool {
		return !slices.ContainsFunc(f.listRoutes(), func(route *protocol.Route) bool { return len(route.FormerMembers) > 0 })
	})
	f.requireContent("/kept")
	f.requireContent("/new")
}

// Only the stores know that the backup was restored before, and they crash in between.
func TestRestoringOneBackupTwiceReusesNoID(t *testing.T) {
	f := startFixture(t, 3)
	backupPath := f.downloadBackup()
	f.destroyCatalog()
	f.restoreCatalog(backupPath)
	lostVersion, lostLease := f.putFile("/file", 1), f.openLease()

	f.destroyCatalog()
	servers := f.listNodes(blockServerRole)
	f.killNodes(servers...)
	require.Contains(t, f.MustFail(t, exitRefused, f.newRestoreArguments(backupPath)...),
		"3 of the catalog's 3 block servers did not answer")
	f.startNodes(servers...)
	waitUntil(t, "the restore succeeds", func() bool {
		return f.Run(t, f.newRestoreArguments(backupPath)...).ExitCode == 0
	})
	require.NoError(t, f.Up(t.Context()))

	require.Greater(t, f.putFile("/file", 1), lostVersion+1000)
	require.Greater(t, f.openLease(), lostLease+1000)
	f.requireContent("/file")
}

// Only the block servers know of the changes to the users, and they crash too.
func TestRestoreReadmitsNoUser(t *testing.T) {
	f := startFixture(t, 3)
	directory := t.TempDir()
	getConfigPath := func(name string) string { return filepath.Join(directory, name+".toml") }
	addAdmin := func(name string) { f.MustRun(t, "user", "add", name, "--admin", "--output", getConfigPath(name)) }
	addAdmin("kept")
	addAdmin("revoked")
	for _, name := range []string{"reader", "restricted"} {
		f.MustRun(t, "user", "add", name, "--output", getConfigPath(name))
		f.MustRun(t, "grant", name, "write", "/")
		f.MustRun(t, "grant", name, "read", "/")
	}
	f.putFile("/file", 1)
	backupPath := f.downloadBackup()
	f.MustRun(t, "grant", "restricted", "none", "/file")
	addAdmin("added")
	f.MustRun(t, "user", "revoke", "revoked")
	f.waitForSavedRevocation()

	servers := f.listNodes(blockServerRole)
	f.destroyCatalog()
	f.killNodes(servers...)
	f.startNodes(servers...)
	f.waitForSavedRevocation()
	f.restoreCatalog(backupPath)

	for _, name := range []string{"revoked", "added"} {
		require.Contains(t, f.MustFail(t, exitRefused, "user", "ls", "--config", getConfigPath(name)), "are revoked")
	}
	var users []struct{ Name string }
	f.RunJSON(t, &users, "user", "ls", "--config", getConfigPath("kept"))
	require.Equal(t, []struct{ Name string }{{"admin"}, {"kept"}, {"reader"}, {"restricted"}}, users)
	f.MustRun(t, "get", "/file", "-", "--config", getConfigPath("reader"))
	f.MustFail(t, exitRefused, "get", "/file", "-", "--config", getConfigPath("restricted"))
}

// Two replicas sweep a file that the backup references. By R11 its blocks are dead on them, so releasing the third
// replica before a full pass would drop the last copy.
func TestRestoreOfAnOldBackupKeepsTheLastCopy(t *testing.T) {
	const blockCount = 20
	f := startFixture(t, 3)
	f.putFile("/file", blockCount)
	backupPath, lastHolder := f.downloadBackup(), f.listNodes(blockServerRole)[0]
	f.killNodes(lastHolder)
	f.MustRun(t, "rm", "/file")
	f.waitUntilFreed(2 * blockCount * clustertest.BlockSize)

	f.destroyCatalog()
	f.restoreCatalog(backupPath)
	f.addBlockServers(1)
	f.MustRun(t, "server", "drain", lastHolder.Name, "--no-wait")
	getHolder := func() *protocol.ServerInfo { return callCatalog(f, protocol.ListServers, &protocol.Empty{}).Servers[0] }
	waitUntil(t, "a partition has moved", func() bool { return getHolder().FormerMemberCount > 0 })
	before := getHolder()
	var after *protocol.ServerInfo
	waitUntil(t, "the members have confirmed the release of every former membership", func() bool {
		after = getHolder()
		return after.AwaitingFullPassCount == after.FormerMemberCount
	})
	require.Equal(t, before.MemberCount+before.FormerMemberCount,
		after.MemberCount+after.FormerMemberCount, "released copies")

	f.MustRun(t, "verify")
	f.MustRun(t, "gc", "resume")
	f.MustRun(t, "server", "drain", lastHolder.Name)
	f.killNodes(lastHolder)
	f.requireContent("/file")
	f.MustRun(t, "verify", "--data")
}

func TestScheduledBackupsGateGarbageCollection(t *testing.T) {
	const blockCount = 20
	f := startFixture(t, 3)
	directory := filepath.Join(t.TempDir(), "backups")
	require.Contains(t, f.Run(t, "catalog", "backup-schedule", "--directory", directory).Stderr, "create or mount")
	require.NoError(t, os.Mkdir(directory, 0o700))
	f.putFile("/first", blockCount)
	f.putFile("/second", blockCount)
	f.MustRun(t, "catalog", "backup-schedule", "--directory", directory, "--keep", "2")

	// The default interval of an hour does not delay reclamation.
	f.MustRun(t, "rm", "/first")
	f.waitUntilFreed(block.ReplicaCount * blockCount * clustertest.BlockSize)
	f.MustRun(t, "gc", "run", "--wait")
	waitUntil(t, "two backups remain", func() bool { return len(listBackups(t, directory)) == 2 })

	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	f.WaitUntil(t, hasAlert("backup_failed"))
	f.MustRun(t, "rm", "/second")
	waitUntil(t, "several cycles are held back", func() bool {
		return len(callCatalog(f, protocol.GetGCStatus, &protocol.Empty{}).PendingCycles) >= 4
	})

	f.destroyCatalog()
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	f.restoreCatalog(slices.Max(listBackups(t, directory)))
	f.requireContent("/second")
	f.MustRun(t, "verify", "--data")
	waitUntil(t, "the restored catalog has a backup", func() bool {
		return block.GetEra(callCatalog(f, protocol.GetBackupStatus, &protocol.Empty{}).Newest.GetRevision()) == 1
	})
}

func TestVersionFreedAfterTheBackupIsNeitherClonedNorRestored(t *testing.T) {
	f := startFixture(t, 3)
	f.putFile("/intact", 2)
	freedVersions := map[string]uint64{"/block": f.putFile("/block", 1), "/tree": f.putFile("/tree", 3)}
	backupPath := f.downloadBackup()
	for path := range freedVersions {
		f.MustRun(t, "rm", path)
	}
	f.waitUntilFreed(block.ReplicaCount * 4 * clustertest.BlockSize)
	f.MustRun(t, "gc", "run", "--wait") // The partition of the tree node may be swept last.
	f.destroyCatalog()
	f.restoreCatalog(backupPath)
	f.WaitUntilHealthy(t)
	f.MustRun(t, "config", "set", "retention=1h")

	client := f.Dial(t)
	for path, freedVersion := range freedVersions {
		f.waitForReportedLoss(path)
		_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
			_, err := transaction.Clone(t.Context(), path, "/intact", cowstore.Force())
			return err
		})
		require.ErrorIs(t, err, cowstore.ErrCorrupt)
		require.Contains(t, f.MustFail(t, 1, "clone", "--force", path, "/intact"), "would be unreadable")

		f.MustRun(t, "clone", "--force", "/intact", path)
		f.contents[path] = f.contents["/intact"]
		require.Contains(t, f.MustFail(t, 1, "restore", path), "would be unreadable")
		require.Contains(t, f.MustFail(t, 1, "restore", path, "--version", fmt.Sprint(freedVersion)), "would be unreadable")
		f.requireContent(path)
	}
}

func TestRestoreRefusesBadInputAndKeepsOldDisksOut(t *testing.T) {
	f := startFixture(t, 3)
	f.putFile("/file", 1)
	backupPath, replicas := f.downloadBackup(), f.listNodes(catalogRole)
	f.killNodes(replicas...)
	require.Contains(t, f.MustFail(t, exitConflict, f.newRestoreArguments(backupPath)...), "is not empty")
	oldDisk := replicas[0].DataDirectory + ".old"
	require.NoError(t, os.Rename(replicas[0].DataDirectory, oldDisk))
	f.destroyCatalog()

	content, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	flipByte := func(offset int) []byte {
		return slices.Replace(slices.Clone(content), offset, offset+1, content[offset]^3)
	}
	const versionOffset, clusterIDOffset = len("cowstore backup\n"), 25
	for expectedMessage, damaged := range map[string][]byte{
		"is not a catalog backup":             nil,
		"catalog backup has format version 7": slices.Replace(slices.Clone(content), versionOffset, versionOffset+1, 7),
		"does not match its checksum":         flipByte(clusterIDOffset),
		"catalog snapshot is incomplete":      content[:len(content)/2],
		"catalog snapshot":                    flipByte(len(content) - 20),
	} {
		require.NoError(t, os.WriteFile(backupPath+".damaged", damaged, 0o600))
		require.Contains(t, f.Run(t, f.newRestoreArguments(backupPath+".damaged")...).Stderr, expectedMessage)
	}

	// The failures left nothing behind. A disk of the lost catalog then reappears, and must not win.
	f.MustRun(t, f.newRestoreArguments(backupPath)...)
	require.NoError(t, os.RemoveAll(replicas[0].DataDirectory))
	require.NoError(t, os.Rename(oldDisk, replicas[0].DataDirectory))
	f.startNodes(replicas...)
	require.True(t, hasAlert("catalog_restored")(f.WaitUntilHealthy(t)))
	f.requireContent("/file")
}

func TestRevokedInitialAdminStaysRevokedAfterARestore(t *testing.T) {
	f := startFixture(t, 3)
	backupPath, namedPath := f.downloadBackup(), filepath.Join(t.TempDir(), "named.toml")
	require.Contains(t, f.MustFail(t, exitConflict, "user", "revoke", "admin"), "last administrator")
	f.MustRun(t, "user", "add", "named", "--admin", "--output", namedPath)
	f.MustRun(t, "user", "revoke", "admin")
	require.Contains(t,
		f.MustFail(t, exitConflict, "user", "revoke", "named", "--config", namedPath), "last administrator")
	isAdminRevoked := func() bool { return strings.Contains(f.Run(t, "user", "ls").Stderr, "are revoked") }
	waitUntil(t, "admin is revoked", isAdminRevoked)
	var users []struct{ Name string }
	f.RunJSON(t, &users, "user", "ls", "--config", namedPath)
	require.Equal(t, []struct{ Name string }{{"named"}}, users)
	require.NoError(t, f.Up(t.Context()))

	f.waitForSavedRevocation()
	f.destroyCatalog()
	f.MustRun(t, f.newRestoreArguments(backupPath)...)
	f.startNodes(f.listNodes(catalogRole)...)
	f.MustRun(t, "user", "add", "next", "--admin", "--output", namedPath+".next",
		"--dir", filepath.Dir(f.AdminConfigPath()))
	require.True(t, isAdminRevoked())
}

func TestDefaultBackupSurvivesTheLossOfEveryCatalogDisk(t *testing.T) {
	f := startFixture(t, 3)
	f.putFile("/file", 1)
	listCopies := func() (paths []string) {
		for _, server := range f.listNodes(blockServerRole) {
			paths = append(paths, listBackups(t, server.DataDirectory)...)
		}
		return paths
	}
	var copyPath string
	// A backup that was in progress during the commit may lack it, so the test waits for two.
	for range 2 {
		localPaths := f.expireLocalBackups()
		waitUntil(t, "a block server has a new backup", func() bool {
			for _, copyPath = range listCopies() {
				isAsNew := func(path string) bool { return filepath.Base(path) >= filepath.Base(copyPath) }
				if !slices.ContainsFunc(localPaths, isAsNew) {
					return true
				}
			}
			return false
		})
	}
	require.NotContains(t, readText(t, copyPath), "cowstore backup\n")

	f.destroyCatalog()
	f.restoreCatalog(copyPath)
	f.requireContent("/file")
}

// expireLocalBackups makes a default backup due, and returns the paths of the existing ones.
func (f *fixture) expireLocalBackups() (paths []string) {
	for _, replica := range f.listNodes(catalogRole) {
		paths = append(paths, listBackups(f.t, filepath.Join(replica.DataDirectory, "backups"))...)
	}
	for _, path := range paths {
		_ = os.Chtimes(path, time.Time{}, time.Now().Add(-2*time.Hour)) // A rotation may have deleted the file.
	}
	return paths
}
