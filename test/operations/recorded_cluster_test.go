package operations_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// recordedHosts maps each archive in testdata/clusters to the address that its nodes have.
var recordedHosts = map[string]string{"level1": "127.67.83.11", "level2": "127.67.83.12"}

// manifestEntry is a command, and the result that the recording release gave. See testdata/clusters/record.sh.
type manifestEntry struct {
	Arguments []string
	ExitCode  int `json:"exit_code"`
	JSON      json.RawMessage
	SHA256    string
}

// Each archive is a cluster with TLS, as a crash of an earlier release left it. Every answer of that release must
// hold before and after the upgrade is finalized, and after a restore of its backup.
func TestRecordedClusters(t *testing.T) {
	for name, host := range recordedHosts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newArchivedCluster(t, host, "c1", "c2", "c3")
			c.extractRecording(name)
			c.runCommands("upgrade migrate --dir .")
			c.runWithNodes(func() {
				c.requireManifest("cluster.jsonl")
				// The holder of the locks has crashed.
				c.runCommands("upgrade finalize --ignore-clients", "gc run --wait", "verify --data")
				c.requireManifest("cluster.jsonl")
				c.requireDeletedFilesRestore("carol")
			})
			c.restoreCatalog()
			c.runWithNodes(func() {
				c.requireManifest("backup.jsonl")
				c.requireDeletedFilesRestore("bob")
				c.runCommands("verify", "gc resume", "gc run --wait", "verify --data")
			})
		})
	}
}

func (c archivedCluster) extractRecording(name string) {
	runProgram(c.t, exec.Command("tar", "-C", c.directory, "-xzf", "testdata/clusters/"+name+".tar.gz"))
}

func (c archivedCluster) requireDeletedFilesRestore(user string) {
	c.runCommands(fmt.Sprintf("restore /%s/deleted --config %[1]s.toml", user), "restore -r /"+user+"/deleted-shot")
	require.Contains(c.t, c.runCommands("get /"+user+"/deleted -"), user+" deleted 1\n")
	require.Equal(c.t, c.runCommands("get /"+user+"/shot/scene -"), c.runCommands("get /"+user+"/deleted-shot/scene -"))
}

func (c archivedCluster) requireManifest(name string) {
	for line := range strings.Lines(readText(c.t, filepath.Join(c.directory, name))) {
		var expected manifestEntry
		require.NoError(c.t, json.Unmarshal([]byte(line), &expected))
		command := c.newCommand("")
		command.Args = append(command.Args, expected.Arguments...)
		output := clustertest.RequireExitCode(c.t, expected.ExitCode, command).Stdout
		if expected.SHA256 != "" {
			require.Equal(c.t, expected.SHA256, fmt.Sprintf("%x", sha256.Sum256([]byte(output))), expected.Arguments)
		} else if expected.ExitCode == 0 {
			expectedValue := decodeJSON(c.t, string(expected.JSON))
			require.Equal(c.t, expectedValue, omitAddedFields(decodeJSON(c.t, output), expectedValue), expected.Arguments)
		}
	}
}

func decodeJSON(t *testing.T, text string) (value any) {
	require.NoError(t, json.Unmarshal([]byte(text), &value))
	return value
}

// omitAddedFields deletes the fields of actual that expected lacks, at any depth. It keeps every grant.
func omitAddedFields(actual, expected any) any {
	actualFields, _ := actual.(map[string]any)
	expectedFields, _ := expected.(map[string]any)
	for name, value := range actualFields {
		if expectedValue, exists := expectedFields[name]; exists {
			omitAddedFields(value, expectedValue)
		} else if !strings.HasPrefix(name, "/") {
			delete(actualFields, name)
		}
	}
	actualItems, _ := actual.([]any)
	expectedItems, _ := expected.([]any)
	for index := range min(len(actualItems), len(expectedItems)) {
		omitAddedFields(actualItems[index], expectedItems[index])
	}
	return actual
}
