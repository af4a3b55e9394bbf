package upgrade_test

import (
	"strings"
	"testing"
)

func TestForcedRestoreKeepsTheLevelOfTheStores(t *testing.T) {
	f := startFixture(t)
	f.runCommands(previous, "catalog backup old.backup", "dev down --dir .")
	f.startNodes(current, nodeNames...)
	f.WaitUntilHealthy(t)
	f.runCommands(current, "upgrade finalize")
	f.eraseDisks(catalogNames...)
	f.stopNodes(serverNames...)
	f.runCommands(current, "catalog restore old.backup --dir . --force")
	f.startNodes(current, nodeNames...)
	f.WaitUntilHealthy(t)
	f.waitUntil("the catalog has the level of the stores", func() bool {
		return !strings.Contains(f.runCommands(current, "status --json"), "upgrade finalize")
	})
	f.requireLevel(3)
}
