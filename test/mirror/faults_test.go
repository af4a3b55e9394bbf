package mirror_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	counterAttribute = "user.commit"
	slotCount        = 5
)

// writer makes commits of several files at the source. Each sets its number on /show.
type writer struct {
	t           *testing.T
	client      *cowstore.Client
	random      *rand.Rand
	commitTimes []time.Time
}

func (w *writer) commitChange() {
	ctx, number := w.t.Context(), len(w.commitTimes)
	pickPath := func(directory string) string { return fmt.Sprint("/show/", directory, "/", w.random.IntN(slotCount)) }
	result, err := w.client.Update(ctx, func(transaction *cowstore.Transaction) error {
		created, err := transaction.Create(ctx, "/show/new", cowstore.Force())
		if err == nil {
			_, err = created.Write(clustertest.GenerateContent(w.random.IntN(4 * clustertest.BlockSize)))
		}
		if err == nil && number > 0 {
			var patched *cowstore.File
			if patched, err = transaction.Clone(ctx, "/show/plate", pickPath("takes"), cowstore.Force()); err == nil {
				_, err = patched.WriteAt(clustertest.GenerateContent(100), w.random.Int64N(8*clustertest.BlockSize))
			}
		}
		return errors.Join(err, transaction.Copy("/show/new", "/show/plate", cowstore.Force()),
			transaction.Rename("/show/new", pickPath("renders"), cowstore.Force()),
			transaction.SetAttributes("/show", cowstore.WithExtendedAttribute(counterAttribute, fmt.Append(nil, number))))
	})
	require.NoError(w.t, err)
	w.commitTimes = append(w.commitTimes, result.Files[0].CommitTime)
}

func describeFiles(t *testing.T, view *cowstore.View) map[string]string {
	files, tree := map[string]string{}, view.FS(t.Context())
	require.NoError(t, fs.WalkDir(tree, "show", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(tree, path)
		info, _ := entry.Info()
		files[path] = fmt.Sprintf("%x %d", sha256.Sum256(content), info.ModTime().UnixNano())
		return err
	}))
	return files
}

// compareRevision returns the number of the commit that destination shows, whose files it must have, or -1.
func (w *writer) compareRevision(destination *cowstore.Client) int {
	ctx := w.t.Context()
	shown, err := destination.OpenAt(ctx, time.Now())
	require.NoError(w.t, err)
	root, err := shown.Stat(ctx, "/show")
	if errors.Is(err, fs.ErrNotExist) {
		return -1
	}
	require.NoError(w.t, err)
	number, err := strconv.Atoi(string(root.ExtendedAttributes[counterAttribute]))
	require.NoError(w.t, err)
	past, err := w.client.OpenAt(ctx, w.commitTimes[number])
	require.NoError(w.t, err)
	require.Equal(w.t, describeFiles(w.t, past), describeFiles(w.t, shown), "commit %d", number)
	return number
}

// TestDestinationIsAPastRevisionUnderFaults kills or pauses a worker and a node of each cluster in each round, while a
// step is likely to run. Each reading of the destination must equal the source at one of its commits.
func TestDestinationIsAPastRevisionUnderFaults(t *testing.T) {
	t.Parallel()
	a := startSite(t, filepath.Join(t.TempDir(), "a.toml"), "read", 3, 4)
	b := startSite(t, filepath.Join(t.TempDir(), "b.toml"), "write", 3, 4)
	random := rand.New(rand.NewPCG(1, 0))
	w, destination := &writer{t: t, client: a.Dial(t), random: random}, b.Dial(t)
	w.commitChange()
	startWorker := func() *exec.Cmd {
		command := clustertest.NewCommand(t, listMirrorArguments("run", a, b, "--follow")...)
		command.Stderr = os.Stderr
		require.NoError(t, command.Start())
		return command
	}
	workers, shownNumber := []*exec.Cmd{startWorker(), startWorker()}, -1
	// advanceMirror commits until the destination shows a commit that follows its call.
	advanceMirror := func() {
		firstNumber := len(w.commitTimes)
		waitUntil(t, func() bool {
			w.commitChange()
			number := w.compareRevision(destination)
			require.GreaterOrEqual(t, number, shownNumber)
			shownNumber = number
			return number >= firstNumber
		})
	}
	for round := range 3 {
		advanceMirror()
		isPause, index := round == 1, random.IntN(len(workers))
		signal := map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGKILL}[isPause]
		name := [...]string{"catalog-", "catalog-", "block-server-"}[round] + strconv.Itoa(1+random.IntN(3))
		require.NoError(t, workers[index].Process.Signal(signal))
		for _, s := range []site{a, b} {
			if isPause {
				require.NoError(t, s.SignalNode(name, signal))
			} else {
				require.NoError(t, s.KillNode(t.Context(), name))
			}
		}
		advanceMirror()
		for _, s := range []site{a, b} {
			require.NoError(t, errors.Join(s.SignalNode(name, syscall.SIGCONT), s.Up(t.Context())))
			s.WaitUntilHealthy(t)
		}
		if isPause {
			require.NoError(t, workers[index].Process.Signal(syscall.SIGCONT))
		} else {
			require.Error(t, workers[index].Wait())
			workers[index] = startWorker()
		}
	}
	a.MustRun(t, listMirrorArguments("run", a, b)...)
	require.Equal(t, len(w.commitTimes)-1, w.compareRevision(destination))
	for _, worker := range workers {
		require.NoError(t, worker.Process.Signal(syscall.SIGTERM))
		require.NoError(t, worker.Wait())
	}
}
