package upgrade_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/provision"
)

func TestUpgradePastAFailedDiskUnderLoad(t *testing.T) {
	f := startFixture(t, "retention=1h")
	written := f.writeDataset(previous, "first")
	const server = "block-server-1"
	configPath := provision.GetNodeConfigPath(f.directory, server)
	configText, err := os.ReadFile(configPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configPath, append(configText, "\n[[stores]]\ndirectory = \"second\"\n"...), 0o600))
	f.restartNodes(previous, server)

	stopLoad, finishStudio := f.startLoad(current, "client"), f.StartStudio(t, "20", "1MiB")
	segments := filepath.Join(f.directory, server, provision.DataDirectoryName, "segments")
	require.NoError(t, os.Rename(segments, segments+".broken"))
	require.NoError(t, os.WriteFile(segments, nil, 0o600))
	// A server of v0.3.0 is never ready with a failed store.
	f.stopNodes(server)
	f.startProcesses(previous, server)
	f.waitUntil("the store has failed", func() bool {
		return strings.Contains(f.runCommands(current, "status --json"), "store_failed")
	})
	f.restartNodes(current, nodeNames...)
	f.runCommands(current, "upgrade finalize --timeout 2m")
	require.Contains(t, f.runCommands(current, "status --wait --timeout 2m --json"), "store_failed")

	var failed []struct{ ID string }
	require.NoError(t, json.Unmarshal([]byte(f.runCommands(current, "store ls --failed --json")), &failed))
	require.Len(t, failed, 1)
	f.runCommands(current, "store remove "+failed[0].ID)
	f.waitUntil("the alert has ended", func() bool {
		return !strings.Contains(f.runCommands(current, "status --wait --json"), "store_failed")
	})
	finishStudio()
	stopLoad()
	written.requireIntact()
	f.runCommands(current, "verify --lost", "verify --data")
}
