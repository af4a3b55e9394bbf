// Package mirror_test runs `cowstore mirror` between two clusters of real processes.
package mirror_test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	exitUsage    = 2
	exitNotFound = 3
	exitConflict = 4
	exitRefused  = 5
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	testwait.Until(t, clustertest.Timeout, 50*time.Millisecond, condition, nil)
}

// site is a cluster with a user who has one grant, for /show.
type site struct {
	*clustertest.Cluster
	userConfig string
}

func startSite(t *testing.T, userConfig, grantLevel string, catalogCount, blockServerCount int) site {
	options := clustertest.NewOptions("retention=1h")
	options.CatalogCount, options.BlockServerCount = catalogCount, blockServerCount
	s := site{clustertest.Start(t, options), userConfig}
	s.MustRun(t, "user", "add", "mirror", "--output", userConfig)
	s.MustRun(t, "grant", "mirror", grantLevel, "/show")
	return s
}

func (s site) putText(t *testing.T, path, text string) {
	command := s.NewCommand(t, "put", "-", path, "--force")
	command.Stdin = strings.NewReader(text)
	clustertest.RequireExitCode(t, 0, command)
}

func (s site) requireText(t *testing.T, expected, path string, flags ...string) {
	t.Helper()
	require.Equal(t, expected, s.MustRun(t, append([]string{"get", path, "-"}, flags...)...))
}

func listMirrorArguments(verb string, source, destination site, flags ...string) []string {
	configFlags := []string{"--config", source.userConfig, "--to", destination.userConfig}
	return slices.Concat([]string{"mirror", verb, "/show"}, configFlags, flags)
}

func TestGuideFailsOverAndBack(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../docs/operations/mirror.md")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(guide), -1)
	require.Len(t, blocks, 4)
	directory := t.TempDir()
	a := startSite(t, filepath.Join(directory, "a.toml"), "write", 1, 3)
	b := startSite(t, filepath.Join(directory, "b.toml"), "write", 1, 3)
	runBlock := func(index int) string {
		template := clustertest.NewCommand(t)
		script := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", blocks[index][1])
		script.Dir = directory
		script.Env = append(template.Environ(), "PATH="+filepath.Dir(template.Path)+":"+os.Getenv("PATH"))
		return clustertest.RequireExitCode(t, 0, script).Stdout
	}
	plate := string(clustertest.GenerateContent(2 << 20))
	a.putText(t, "/show/plate", plate)
	a.putText(t, "/show/scene", "first")
	a.MustRun(t, "snapshot", "create", "/show", "approved")
	require.Contains(t, runBlock(0), "current")
	a.putText(t, "/show/late", "never mirrored")

	require.NoError(t, a.Down(t.Context()))
	var status map[string]any
	b.RunJSON(t, &status, listMirrorArguments("status", a, b, "--timeout", "2s")...)
	require.Nil(t, status["pending_bytes"])
	require.Positive(t, status["lag_seconds"])
	runBlock(1)
	b.requireText(t, plate, "/show/plate")
	b.putText(t, "/show/scene", "second")

	require.NoError(t, a.Up(t.Context()))
	require.Contains(t, a.MustFail(t, exitConflict, listMirrorArguments("run", a, b)...), "/show/plate")
	require.Contains(t, runBlock(2), "sent 6 B")
	b.putText(t, "/show/scene", "third")
	runBlock(3)
	a.requireText(t, "third", "/show/scene")
	a.MustFail(t, exitNotFound, "stat", "/show/late")

	a.putText(t, "/show/scene", "fourth")
	runBlock(0)
	for _, s := range []site{a, b} {
		s.requireText(t, "fourth", "/show/scene")
		s.requireText(t, plate, "/show/plate")
		s.requireText(t, "first", "/show/scene", "--snapshot", "approved")
		s.requireText(t, "never mirrored", "/show/late", "--snapshot", "before-failback")
	}
}

func TestCommandLine(t *testing.T) {
	t.Parallel()
	a := startSite(t, filepath.Join(t.TempDir(), "a.toml"), "read", 1, 3)
	b := startSite(t, filepath.Join(t.TempDir(), "b.toml"), "write", 1, 3)
	a.MustFail(t, exitNotFound, listMirrorArguments("run", a, b)...)
	a.MustFail(t, exitNotFound, listMirrorArguments("remove", a, b)...)
	a.putText(t, "/show/scene", "first")
	for _, arguments := range [][]string{
		{"mirror", "run", "/show"},
		{"mirror", "run", "/", "--to", b.userConfig},
		listMirrorArguments("run", a, a),
		listMirrorArguments("run", a, b, "--limit", "1Gb/s"),
		listMirrorArguments("run", a, b, "--hold", "0s"),
	} {
		a.MustFail(t, exitUsage, arguments...)
	}
	b.MustRun(t, "mkdir", "/show")
	b.MustFail(t, exitRefused, listMirrorArguments("run", b, a, "--overwrite")...)

	var status struct {
		LagSeconds   float64 `json:"lag_seconds"`
		PendingBytes int     `json:"pending_bytes"`
	}
	a.RunJSON(t, &status, listMirrorArguments("status", a, b)...)
	require.Equal(t, len("first"), status.PendingBytes)
	require.Positive(t, status.LagSeconds)

	address, err := devcluster.AddressSet{}.AllocateAddress()
	require.NoError(t, err)
	follower := clustertest.NewCommand(t, listMirrorArguments("run", a, b, "--follow", "--metrics-address", address)...)
	var stderr bytes.Buffer
	follower.Stderr = &stderr
	require.NoError(t, follower.Start())
	waitUntil(t, func() bool {
		response, err := http.Get("http://" + address + "/metrics") //nolint:noctx // The test's timeout bounds it.
		if err != nil {
			return false
		}
		defer response.Body.Close()
		scraped, _ := io.ReadAll(response.Body)
		return regexp.MustCompile(`mirror_sent_bytes_total 5\n(?s:.*)mirror_steps_total [1-9]`).Match(scraped)
	})
	a.RunJSON(t, &status, listMirrorArguments("status", a, b)...)
	require.Zero(t, status)
	require.NoError(t, follower.Process.Signal(syscall.SIGTERM))
	require.NoError(t, follower.Wait(), stderr.String())

	b.putText(t, "/show/scene", "local")
	require.Contains(t, a.MustFail(t, exitConflict, listMirrorArguments("run", a, b, "--follow")...), `"/show/scene"`)
	require.Contains(t, b.MustRun(t, "status", "--json"), "mirror_stopped")
	b.requireText(t, "local", "/show/scene")
}
