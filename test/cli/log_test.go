package cli_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// change has the JSON fields that scripts depend on.
type change struct {
	Cursor    string    `json:"cursor"`
	Time      time.Time `json:"time"`
	User      string    `json:"user"`
	Operation string    `json:"operation"`
	Path      string    `json:"path"`
	OldPath   string    `json:"old_path"`
	Version   int       `json:"version"`
}

func TestLogListsChangesFromACursorOrTime(t *testing.T) {
	t.Parallel()
	cluster := startRetainingCluster(t)
	first := putContent(t, cluster, "/shot/a", []byte("1"))
	second := putContent(t, cluster, "/shot/a", []byte("2"), "--force")
	putContent(t, cluster, "/other", []byte("3"))
	cluster.MustRun(t, "mv", "/shot/a", "/shot/line\nbreak")
	cluster.MustRun(t, "rm", "-r", "/shot")

	changes := runJSON[[]change](t, cluster, "log", "/shot")
	var lines []string
	for _, next := range changes {
		lines = append(lines, fmt.Sprint(next.User, " ", next.Operation, " ", next.OldPath, " ", next.Path))
	}
	require.Equal(t, []string{
		"admin added  /shot", "admin added  /shot/a", "admin modified  /shot/a", "admin renamed /shot/a /shot/line\nbreak",
		"admin removed  /shot",
	}, lines)
	require.Equal(t, []int{first.Version, second.Version}, []int{changes[1].Version, changes[2].Version})
	require.Equal(t, changes[0].Cursor, changes[1].Cursor)
	require.Equal(t, changes[2:], runJSON[[]change](t, cluster, "log", "/shot", "--after", changes[0].Cursor+"\r\n"))
	require.Equal(t, changes[3:],
		runJSON[[]change](t, cluster, "log", "/shot", "--since", changes[3].Time.Format(time.RFC3339Nano)))
	require.Equal(t, changes, runJSON[[]change](t, cluster, "log", "/shot/", "--since", "1d"))
	require.Equal(t, "[]\n", cluster.MustRun(t, "log", "/shot", "--since", "0s", "--json"))
	require.Equal(t, 1+len(changes), strings.Count(cluster.MustRun(t, "log", "/shot"), "\n"))

	cluster.MustFail(t, exitNotFound, "log", "/missing")
	for _, flags := range [][]string{
		{"--after", "12"}, {"--after", ""}, {"--after", "00000000ffffffff"}, {"--after", "00000000ffffffff", "--follow"},
		{"--since", "tuesday"}, {"--since", "2026-03-01T09:30:00"}, {"--since", "1h", "--after", changes[0].Cursor},
	} {
		cluster.MustFail(t, exitUsage, append([]string{"log", "/shot"}, flags...)...)
	}
	userConfig := filepath.Join(t.TempDir(), "bob.toml")
	cluster.MustRun(t, "user", "add", "bob", "--output", userConfig)
	cluster.MustRun(t, "grant", "bob", "read", "/other")
	require.Len(t, runJSON[[]change](t, cluster, "log", "/", "--config", userConfig), 1)
	cluster.MustFail(t, exitRefused, "log", "/shot", "--follow", "--config", userConfig)

	cluster.MustRun(t, "config", "set", "retention=0", "--force")
	require.Eventually(t, func() bool {
		return cluster.Run(t, "log", "/shot", "--after", changes[0].Cursor).ExitCode == exitConflict
	}, clustertest.Timeout, 50*time.Millisecond)
	require.Contains(t, cluster.MustFail(t, exitConflict, "log", "/", "--after", changes[0].Cursor, "--follow"), "too old")
	require.Contains(t, cluster.MustFail(t, exitConflict, "log", "/", "--since", "1d"), "too old")
}

func TestLogFollowsAcrossTheLossOfLeadersAndProxies(t *testing.T) {
	t.Parallel()
	for _, proxyCount := range []int{0, 2} {
		t.Run(fmt.Sprint("proxies=", proxyCount), func(t *testing.T) {
			t.Parallel()
			options := clustertest.NewOptions("retention=1h")
			options.CatalogCount, options.BlockServerCount, options.ProxyCount = 3, 3, proxyCount
			cluster := clustertest.Start(t, options)
			follower := cluster.NewCommand(t, "log", "/shot", "--follow", "--json")
			output, err := follower.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, follower.Start())
			decoder, client := json.NewDecoder(bufio.NewReader(output)), cluster.Dial(t)

			commitCount, readCount := 0, 0
			commitChanges := func() {
				for range 20 {
					_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
						return transaction.Symlink("target", fmt.Sprint("/shot/", commitCount))
					})
					require.NoError(t, err)
					commitCount++
				}
			}
			readChanges := func() {
				for readCount < commitCount {
					var next change
					require.NoError(t, decoder.Decode(&next))
					if next.Path != "/shot" {
						require.Equal(t, fmt.Sprint("/shot/", readCount), next.Path)
						readCount++
					}
				}
			}
			commitChanges()
			readChanges()
			for round := range 2 + proxyCount {
				name := cluster.WaitUntilHealthy(t).Leader
				if round >= 2 {
					name = fmt.Sprint("proxy-", round-1)
				}
				commitChanges()
				require.NoError(t, cluster.KillNode(t.Context(), name))
				commitChanges()
				readChanges()
				require.NoError(t, cluster.StartNode(t.Context(), name))
			}
			require.NoError(t, follower.Process.Signal(os.Interrupt))
			require.False(t, decoder.More(), "a change was repeated")
			require.NoError(t, follower.Wait())
		})
	}
}

func TestChangeLogGuide(t *testing.T) {
	t.Parallel()
	requireGuideOutput(t, "change-log.md")
}

// requireGuideOutput requires that a guide's shell example prints the guide's output, apart from its numbers.
func requireGuideOutput(t *testing.T, name string) {
	guide, err := os.ReadFile("../../docs/guide/" + name)
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```\n\n```\n(.*?)```").FindStringSubmatch(string(guide))
	cluster := startRetainingCluster(t)
	template := cluster.NewCommand(t)
	script := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", blocks[1])
	script.Env = append(template.Environ(), "PATH="+filepath.Dir(template.Path)+":"+os.Getenv("PATH"))
	numbers := regexp.MustCompile(`\b[0-9][0-9a-f]* *`)
	require.Contains(t, numbers.ReplaceAllString(clustertest.RequireExitCode(t, 0, script).Stdout, "N"),
		numbers.ReplaceAllString(blocks[2], "N"))
}
