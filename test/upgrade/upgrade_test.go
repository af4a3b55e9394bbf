package upgrade_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const unfinalizedAlert = "upgrade_not_finalized"

func TestRollingUpgradeUnderLoad(t *testing.T) {
	f := startFixture(t, "retention=1h")
	datasets := []*dataset{f.writeDataset(previous, "first")}
	stopPreviousLoad, stopCurrentLoad := f.startLoad(previous, "old-client"), f.startLoad(current, "new-client")

	leader, followers := f.getLeader()
	f.restartNodes(current, slices.Concat(followers, serverNames[:2])...)
	f.electLeader(previous)
	datasets = append(datasets, f.writeDataset(current, "second"))
	f.compareReplicas()
	f.requireLevel(2)
	f.requireFailure(current, "upgrade finalize", exitConflict, leader+" runs v0.3.0.*block-server-4 runs v0.3.0")

	f.restartNodes(current, slices.Concat([]string{leader}, serverNames[2:])...)
	datasets = append(datasets, f.writeDataset(previous, "third"))
	require.Contains(t, f.runCommands(current, "status --wait --json"), unfinalizedAlert)
	// The next leader has not heard from the old client yet.
	leader, _ = f.getLeader()
	f.restartNodes(current, leader)
	f.requireFailure(current, "upgrade finalize", exitConflict, "client old-client at .* runs v0.3.0")
	// The lease that the refusal named may have ended, and the release of another is unknown until its next renewal.
	f.waitForClientRelease("old-client", previousName)

	proxyHost := fmt.Sprintf("127.68.%d.%d", os.Getpid()>>8&0xff, os.Getpid()&0xff)
	f.runCommands(current, fmt.Sprintf("init proxy p1 --dir . --address %s:7420 --metrics-address %[1]s:0", proxyHost))
	const runProxy = "proxy run --config p1/node.toml"
	f.requireFailure(current, "mount "+t.TempDir()+" --allow-other", exitFailure, "requires feature level 3")
	for _, commandLine := range []string{runProxy, "log /", "config set direct_transfer_size=1MiB"} {
		f.requireFailure(current, commandLine, exitFailure, "requires feature level 3.*cowstore upgrade finalize")
	}

	stopPreviousLoad()
	f.runCommands(current, "upgrade finalize --timeout 2m")
	f.requireLevel(3)
	proxy := f.newCommand(current, runProxy)
	require.NoError(t, proxy.Start())
	defer func() { require.NoError(t, errors.Join(proxy.Process.Signal(syscall.SIGTERM), proxy.Wait())) }()
	f.waitUntil("the proxy is listed", func() bool { return strings.Contains(f.runCommands(current, "proxy ls"), "p1") })
	require.Contains(t, f.runCommands(current, "mkdir /first/finalized", "log /first"), "/first/finalized")
	require.NotContains(t, f.runCommands(current, "status --wait --json"), unfinalizedAlert)
	f.compareReplicas()
	for _, written := range datasets {
		written.requireIntact()
	}
	stopCurrentLoad()
	f.runCommands(current, "verify --data")
}

// waitForClientRelease requires that `upgrade status` names the release of user once a replica has led for 10 s.
func (f *fixture) waitForClientRelease(user, releaseName string) {
	const renewalTimeout = 10 * time.Second
	var leader string
	var leaderChangeTime, lastMissTime time.Time
	f.WaitUntil(f.t, func(status *protocol.ClusterStatus) bool {
		// The leader is read after each miss, so that an election during that request restarts the timeout too.
		if status.Leader != leader || leader == "" {
			leader, leaderChangeTime = status.Leader, time.Now()
		}
		require.Less(f.t, lastMissTime.Sub(leaderChangeTime), renewalTimeout, "leader=%s user=%s", leader, user)
		lastMissTime = time.Now()
		return slices.Contains(f.requireLevel(2).Clients, struct{ Name, Release string }{user, releaseName})
	})
}

func TestGoingBackUnderLoad(t *testing.T) {
	f := startFixture(t, "retention=1h")
	leader, followers := f.getLeader()
	upgraded := slices.Concat(serverNames[:2], followers[:1], []string{leader})
	f.restartNodes(current, upgraded...)
	f.electLeader(current)
	f.writeDataset(current, "first")
	f.writeDataset(previous, "second")
	f.compareReplicas()

	// From here on, both releases purge versions and free blocks.
	f.runCommands(current, "config set retention=1s --force")
	stopPreviousLoad, stopCurrentLoad := f.startLoad(previous, "old-client"), f.startLoad(current, "new-client")
	f.waitUntil("blocks are freed", func() bool {
		var status struct {
			FreedBytes uint64 `json:"freed_bytes"`
		}
		f.RunJSON(t, &status, "gc", "status")
		return status.FreedBytes > 0
	})
	f.compareReplicas()

	f.eraseDisks(followers[1])
	f.startNodes(previous, followers[1])
	f.compareReplicas()

	f.restartNodes(previous, upgraded...)
	f.compareReplicas()
	f.requireLevel(2)
	stopPreviousLoad()
	stopCurrentLoad()
	f.runCommands(previous, "verify --data")
}

func TestRemovedServerThatIsDownDoesNotPreventFinalizing(t *testing.T) {
	f := startFixture(t, "repair_delay=1h")
	f.runCommands(previous, "put admin.toml /file", "dev down --dir .")
	f.startNodes(current, nodeNames...)
	f.WaitUntilHealthy(t)
	// No partition can finish its move while block-server-3 is down.
	f.stopNodes("block-server-3")
	f.runCommands(current, "server remove block-server-4 --no-wait", "gc run --wait")
	f.stopNodes("block-server-4")
	f.requireFailure(current, "upgrade finalize", exitConflict, `level 3: node block-server-3 does not answer [^;]*\n`)
	f.startNodes(current, "block-server-3")
	f.runCommands(current, "upgrade finalize")
}

func TestOfflineUpgradeAndRestore(t *testing.T) {
	f := startFixture(t, "retention=1h")
	written := f.writeDataset(previous, "first")
	f.runCommands(previous, "catalog backup old.backup", "dev down --dir .")
	f.startNodes(current, nodeNames...)
	f.WaitUntilHealthy(t)
	f.requireLevel(2)
	f.runCommands(current, "upgrade finalize", "upgrade finalize", "catalog backup new.backup")
	f.requireFailure(previous, "ls /", exitFailure, `"admin" at .* runs cowstore v0.3.0.* level 3`)

	for name, role := range map[string]string{catalogNames[0]: "catalog", serverNames[0]: "block-server"} {
		f.stopNodes(name)
		f.requireFailure(previous, role+" run --config "+name+"/node.toml", exitFailure, "format version 3")
		f.startNodes(current, name)
	}
	written.requireIntact()

	f.eraseDisks(catalogNames...)
	f.requireFailure(previous, "catalog restore new.backup --dir .", exitFailure, "format version 3")
	f.runCommands(current, "catalog restore old.backup --dir .")
	f.startNodes(current, catalogNames...)
	f.WaitUntilHealthy(t)
	f.requireLevel(3)
	written.requireIntact()
	f.runCommands(current, "verify", "gc resume", "gc run --wait", "verify --data")
}
