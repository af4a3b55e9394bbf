package operations_test

import (
	"crypto/sha256"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// extractLevel1Cluster returns a cluster of v0.1.0 whose replica c1 lacks the last commits. The other two have them
// only in their logs.
func extractLevel1Cluster(t *testing.T) archivedCluster {
	c := newArchivedCluster(t, recordedHosts["level1"], "c1", "c2", "c3")
	c.extractRecording("level1")
	return c
}

func (c archivedCluster) hashFiles() map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	require.NoError(c.t, filepath.WalkDir(c.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			digests[path] = sha256.Sum256([]byte(readText(c.t, path)))
		}
		return err
	}))
	return digests
}

func (c archivedCluster) requireFailure(commandLine string, exitCode int, pattern string) {
	c.t.Helper()
	require.Regexp(c.t, pattern, clustertest.RequireExitCode(c.t, exitCode, c.newCommand(commandLine)).Stderr)
}

func (c archivedCluster) runShell(script string) {
	command := exec.Command("sh", "-ec", script)
	command.Dir = c.directory
	runProgram(c.t, command)
}

func TestReplicaAtLevel1NamesTheMigrationAndChangesNothing(t *testing.T) {
	t.Parallel()
	c := extractLevel1Cluster(t)
	expected := c.hashFiles()
	c.requireFailure("catalog run --config c1/node.toml", exitFailure, "feature level 1.*cowstore upgrade migrate")
	require.Equal(t, expected, c.hashFiles())
}

func TestMigrationRefusesWhatMayLackCommits(t *testing.T) {
	t.Parallel()
	c := extractLevel1Cluster(t)
	c.runShell("mv c3 c3.moved")
	c.requireFailure("upgrade migrate --dir .", exitConflict, "also has the replicas c3")
	c.runShell("mv c3.moved c3; mv c2/data c2.data; mv c3/data c3.data")
	c.requireFailure("upgrade migrate --dir .", exitConflict, `empty, outdated or have never run \(c2, c3\)`)

	// One empty disk copies the catalog when it starts.
	require.NoError(t, os.RemoveAll(filepath.Join(c.directory, "c2/data")))
	c.runShell("mv c2.data c2/data")
	require.JSONEq(t, `{"migrated_replicas": ["c1", "c2"]}`, c.runCommands("upgrade migrate --dir . --json"))
	c.runWithNodes(func() {
		c.requireManifest("cluster.jsonl")
		c.requireFailure("upgrade migrate --dir .", exitConflict, "it is running")
	})
}

// Each replica changes atomically, so an interruption leaves some of them as they were.
func TestInterruptedMigrationIsCompleted(t *testing.T) {
	t.Parallel()
	c := extractLevel1Cluster(t)
	c.runShell("mkdir earlier; cp -r --sparse=always c1 c2 c3 earlier")
	c.runCommands("upgrade migrate --dir .")
	c.runShell("rm -r c1 c3; cp -r earlier/c1 earlier/c3 .")
	require.JSONEq(t, `{"migrated_replicas": ["c1", "c3"]}`, c.runCommands("upgrade migrate --dir . --json"))
	c.runShell("rm -r c1; cp -r earlier/c1 .")
	require.JSONEq(t, `{"migrated_replicas": ["c1"]}`, c.runCommands("upgrade migrate --dir . --json"))
	require.JSONEq(t, `{"migrated_replicas": []}`, c.runCommands("upgrade migrate --dir . --json"))
	c.runWithNodes(func() {
		c.requireManifest("cluster.jsonl")
		c.runCommands("put - /new", "gc run --wait", "verify --data")
	})
}
