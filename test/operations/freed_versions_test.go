package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func (f *fixture) waitForReportedLoss(path string) {
	waitUntil(f.t, "a read of "+path+" reports the loss", func() bool {
		return strings.Contains(f.Run(f.t, "get", path, "-", "--timeout", "2s").Stderr, "serves an intact copy")
	})
}

func TestFreedVersionIsNotClonedWhileAServerIsDown(t *testing.T) {
	f := startFixture(t, 3)
	f.putFile("/intact", 2)
	f.putFile("/freed", 1)
	backupPath := f.downloadBackup()
	f.MustRun(t, "rm", "/freed")
	f.waitUntilFreed(block.ReplicaCount * clustertest.BlockSize)
	f.destroyCatalog()
	f.restoreCatalog(backupPath)
	f.waitForReportedLoss("/freed")
	f.killNodes(f.listNodes(blockServerRole)[0])
	// The leader looks up every block before the verification, and only the root after it.
	for range 2 {
		require.NotZero(t, f.Run(t, "clone", "--force", "/freed", "/intact", "--timeout", "7s").ExitCode)
		f.requireContent("/intact")
		f.MustRun(t, "clone", "--force", "/intact", "/copy")
		f.Run(t, "verify")
		f.MustRun(t, "gc", "resume") // It is refused unless the verification was recorded.
	}
}

// As after a sweep that the loss of the catalog has interrupted, the root is stored and a data block is not.
func TestVersionWithOnlyItsRootIsNotClonedAfterARestore(t *testing.T) {
	f := startFixture(t, 3)
	f.putFile("/partial", 1)
	servers := f.listNodes(blockServerRole)
	f.killNodes(servers...)
	for _, server := range servers {
		require.NoError(t, os.RemoveAll(server.DataDirectory))
	}
	f.startNodes(servers...)
	f.waitForReportedLoss("/partial")
	localPath := filepath.Join(t.TempDir(), "block")
	require.NoError(t, os.WriteFile(localPath, clustertest.GenerateContent(clustertest.BlockSize), 0o600))
	f.MustRun(t, "patch", "/partial", "--write", fmt.Sprintf("%d=%s", clustertest.BlockSize, localPath))
	f.putFile("/show/intact", 2)
	f.MustRun(t, "snapshot", "create", "/show", "before")
	backupPath := f.downloadBackup()
	f.destroyCatalog()
	f.restoreCatalog(backupPath)

	require.Contains(t, f.MustFail(t, exitFailure, "clone", "--force", "/partial", "/show/intact"), "would be unreadable")
	rollback := []string{"restore", "-r", "/show", "--snapshot", "before"}
	require.Contains(t, f.MustFail(t, exitConflict, rollback...), "must run `cowstore verify` first")
	f.Run(t, "verify")
	f.MustRun(t, rollback...)
	f.requireContent("/show/intact")
}
