// Package interfaces_test records library, CLI, mount and Python clients that share files while nodes fail,
// and checks the record.
package interfaces_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/test/clustertest"
	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
)

const (
	// requestTimeout is shorter than many faults, so that calls fail.
	requestTimeout = 3 * time.Second
	// callInterval bounds the load and the disk use.
	callInterval = 50 * time.Millisecond
	// callsPerWrite leaves most versions current for long enough to be read.
	callsPerWrite = 3
)

var (
	faultDuration = flag.Duration("duration", 10*time.Second, "time after which no further fault begins")
	seed          = flag.Uint64("seed", 1, "seed of the faults and the calls")

	sharedPaths = []string{"/a.usd", "/b.usd", "/c.usd"}
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestInterfacesShareFilesUnderFaults(t *testing.T) {
	cluster := startCluster(t)
	library, recoveryDirectory := dialLibraryClient(t, cluster.AdminConfigPath()), t.TempDir()
	clients := map[string]client{
		"library": library, "cli-1": commandClient{t}, "cli-2": commandClient{t},
		"mount-truncate": startMountClient(t, recoveryDirectory, false),
		"mount-rename":   startMountClient(t, recoveryDirectory, true),
		"python-1":       startPythonClient(t), "python-2": startPythonClient(t),
	}
	r := &recorder{clients: clients, startTime: time.Now()}
	defer r.saveRecord(t)
	r.accessEveryFile(t, true)

	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	for index, name := range slices.Sorted(maps.Keys(clients)) {
		load.Go(func() {
			for random := rand.New(rand.NewPCG(*seed, uint64(index))); nemesis.Sleep(ctx, callInterval) == nil; {
				r.recordCall(name, sharedPaths[random.IntN(len(sharedPaths))], random.IntN(callsPerWrite) == 0)
			}
		})
	}
	faultCounts, err := cluster.RunSchedule(ctx, nemesis.Schedule{
		Seed: *seed, Duration: *faultDuration, Kinds: []string{"kill", "pause", "kill-all"},
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	stopLoad()
	load.Wait()
	require.NoError(t, errors.Join(err, cluster.WaitUntilRepaired(t.Context())))
	r.accessEveryFile(t, false)

	t.Logf("faults: %v; %d calls: %v", faultCounts, len(r.calls), r.countOutcomes())
	require.NoError(t, checkRecord(r.calls))
	requireFailedSaves(t, r.calls, library.client.FS(t.Context()), os.DirFS(recoveryDirectory))
}

// requireFailedSaves requires that each save which failed in close, or in a conflict on a mount, is a file in one of
// fileSystems. A mount writes a recovery name in the background.
func requireFailedSaves(t *testing.T, calls []call, fileSystems ...fs.FS) {
	missing := map[uint64]call{}
	for _, next := range calls {
		if next.IsWrite && (strings.HasPrefix(next.Detail, "close ") || strings.HasSuffix(next.Detail, unix.EBUSY.Error())) {
			missing[next.WriteID] = next
		}
	}
	t.Logf("failed_save_count=%d", len(missing))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for _, fileSystem := range fileSystems {
			require.NoError(t, fs.WalkDir(fileSystem, ".", func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() {
					return err
				}
				content, err := fs.ReadFile(fileSystem, path)
				delete(missing, identifyContent(content))
				return err
			}))
		}
		require.Empty(t, missing)
	}, clustertest.Timeout, time.Second)
}

// startCluster also sets COWSTORE_CONFIG. It skips the test if an interface cannot run.
func startCluster(t *testing.T) *nemesis.Cluster {
	_, fuseError := exec.LookPath("fusermount3")
	_, pythonError := exec.LookPath("python3")
	if err := errors.Join(fuseError, pythonError, unix.Access("/dev/fuse", unix.R_OK|unix.W_OK)); err != nil {
		t.Skipf("this test requires python3, fusermount3 and access to /dev/fuse: %v", err)
	}
	options := nemesis.Options{Options: clustertest.NewOptions("lease_ttl=10s")}
	cluster, err := nemesis.Start(t.Context(), t.TempDir(), clustertest.Executable, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	t.Setenv("COWSTORE_CONFIG", cluster.AdminConfigPath())
	return cluster
}

type recorder struct {
	clients     map[string]client
	startTime   time.Time
	lastWriteID atomic.Uint64

	mutex sync.Mutex
	calls []call
}

func (r *recorder) recordCall(clientName, path string, isWrite bool) result {
	next := call{Client: clientName, Path: path, IsWrite: isWrite}
	var content []byte
	if isWrite {
		content = generateContent(r.lastWriteID.Add(1))
	}
	if next.Start = time.Since(r.startTime); isWrite {
		next.result = r.clients[clientName].writeFile(path, content)
	} else {
		content, next.result = r.clients[clientName].readFile(path)
	}
	next.End = time.Since(r.startTime)
	next.WriteID = identifyContent(content)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.calls = append(r.calls, next)
	return next.result
}

// accessEveryFile requires that every client succeeds on every path, with no fault in effect.
func (r *recorder) accessEveryFile(t *testing.T, isWrite bool) {
	deadline := time.Now().Add(clustertest.Timeout)
	for name := range r.clients {
		for _, path := range sharedPaths {
			for last := (result{}); last.Outcome != succeeded; last = r.recordCall(name, path, isWrite) {
				require.True(t, last.Outcome != undocumented && time.Now().Before(deadline),
					"%s failed on %s: %v", name, path, last)
			}
		}
	}
}

func (r *recorder) countOutcomes() map[string]int {
	counts := map[string]int{}
	for _, next := range r.calls {
		counts[fmt.Sprintf("%s/write=%t/%s", next.Client, next.IsWrite, next.Outcome)]++
	}
	return counts
}

// saveRecord writes a file that `go test -artifacts` keeps.
func (r *recorder) saveRecord(t *testing.T) {
	encoded, err := json.Marshal(r.calls)
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(t.ArtifactDir(), "record.json"), encoded, 0o600)))
}
