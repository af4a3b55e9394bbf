package upgrade_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestUnconfirmedBackupTakesTheHigherLogOfAnEarlierRelease(t *testing.T) {
	f := startFixture(t)
	f.stopNodes("catalog-1")
	f.runCommands(previous, "mkdir /acknowledged", "dev down --dir .")
	f.startProcesses(current, "catalog-1")
	f.startProcesses(previous, "catalog-2")
	f.waitUntil("both replicas answer", func() bool {
		return strings.Count(f.Run(t, "catalog", "ls").Stdout, "recovering") == 2
	})
	result := clustertest.RequireExitCode(t, 0, f.newCommand(current, "catalog backup unconfirmed.backup --timeout 5s"))
	require.Contains(t, result.Stderr, `unconfirmed backup of replica "catalog-2"`)
}
