package mount_test

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

var exerciserSeed = flag.Uint64("seed", 1, "seed of the exerciser")

// TestExerciser runs one seeded sequence of system calls on a mount and on a local directory, and compares every
// result. After the first round, each runs with one node killed or paused while files are open. Garbage collection runs
// throughout, with no retention.
func TestExerciser(t *testing.T) {
	roundCount, stepCount := 4, 400
	if *runSlowTests {
		roundCount, stepCount = 16, 1000
	}
	cluster := startCluster(t)
	m := startMount(t, cluster, "--cache-size=0")
	expected, actual := newExerciser(t, t.TempDir()), newExerciser(t, m.directory)
	runSteps := func() {
		for step := range stepCount {
			require.Equal(t, expected.runStep(), actual.runStep(), "seed=%d step=%d", *exerciserSeed, step)
		}
	}
	runSteps()
	for round := range roundCount {
		name := cluster.WaitUntilHealthy(t).Leader
		if round%2 == 1 {
			name = fmt.Sprint("block-server-", 1+round/2%clustertest.NewOptions().BlockServerCount)
		}
		require.NoError(t, cluster.SignalNode(name, []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP}[round/2%2]))
		runSteps()
		require.NoError(t, cluster.SignalNode(name, syscall.SIGCONT))
		require.NoError(t, cluster.StartNode(t.Context(), name))
	}
	require.NoError(t, actual.closeFiles())
	require.Equal(t, describeTree(t, expected.directory), describeTree(t, m.startPeer().directory))
	cluster.MustRun(t, "verify")
}

func describeTree(t *testing.T, directory string) (lines []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		description, err := describeEntry(filepath.Join(directory, name))
		lines = append(lines, fmt.Sprint(name, " ", description))
		return err
	}))
	return lines
}

func describeEntry(path string) (any, error) {
	info, err := os.Lstat(path)
	switch {
	case err != nil:
		return nil, err
	case info.IsDir():
		return info.Mode(), nil
	case !info.Mode().IsRegular():
		return os.Readlink(path)
	}
	content, err := os.ReadFile(path)
	return fmt.Sprintf("%s %d %x", info.Mode(), info.Size(), sha256.Sum256(content)), err
}

// exerciser keeps only read-write descriptors open, because a read-only one keeps its version on a mount.
type exerciser struct {
	directory string
	source    *rand.ChaCha8
	random    *rand.Rand
	files     [4]*os.File
}

func newExerciser(t *testing.T, directory string) *exerciser {
	source := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, *exerciserSeed)))
	e := &exerciser{directory: directory, source: source, random: rand.New(source)}
	t.Cleanup(func() { _ = e.closeFiles() })
	for index := range e.files {
		var err error
		e.files[index], err = os.Create(filepath.Join(directory, "a"))
		require.NoError(t, err)
	}
	return e
}

func (e *exerciser) closeFiles() (err error) {
	for _, file := range e.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

func (e *exerciser) drawPath() string {
	names := []string{"a", "b", "c", "d", "e", "x/a", "x/b", "y/a"}
	return filepath.Join(e.directory, names[e.random.IntN(len(names))])
}

func (e *exerciser) drawDirectory() string {
	return filepath.Join(e.directory, []string{"x", "y"}[e.random.IntN(2)])
}

// drawSize favors small sizes and block boundaries.
func (e *exerciser) drawSize() int64 {
	if e.random.IntN(3) == 0 {
		return max(0, e.random.Int64N(20)*blockSize+e.random.Int64N(3)-1)
	}
	return e.random.Int64N(1 << e.random.IntN(22))
}

func (e *exerciser) drawContent() []byte {
	content := make([]byte, 1+e.drawSize()/4)
	_, _ = e.source.Read(content)
	return content
}

// runStep makes one random operation and describes its result.
func (e *exerciser) runStep() string {
	slot := &e.files[e.random.IntN(len(e.files))]
	operations := append(e.listFileOperations(slot), e.listPathOperations()...)
	chosen := operations[e.random.IntN(len(operations))]
	result, err := chosen.run()
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		err = errno
	}
	return fmt.Sprintf("%s: %v, %v", chosen.name, result, err)
}

type operation struct {
	name string
	run  func() (any, error)
}

func (e *exerciser) listFileOperations(slot **os.File) []operation {
	file, descriptor := *slot, int((*slot).Fd())
	reopenFile := func(flags int) (any, error) {
		opened, err := os.OpenFile(e.drawPath(), os.O_RDWR|flags, 0o644)
		if err != nil {
			return nil, err
		}
		*slot = opened
		return nil, file.Close()
	}
	return []operation{
		{"open", func() (any, error) { return reopenFile(os.O_CREATE) }},
		{"open exclusively", func() (any, error) { return reopenFile(os.O_CREATE | os.O_EXCL) }},
		{"open and truncate", func() (any, error) { return reopenFile(os.O_TRUNC) }},
		{"write", func() (any, error) { return file.Write(e.drawContent()) }},
		{"pwrite", func() (any, error) { return file.WriteAt(e.drawContent(), e.drawSize()) }},
		{"ftruncate", func() (any, error) { return nil, file.Truncate(e.drawSize()) }},
		{"fsync", func() (any, error) { return nil, file.Sync() }},
		{"mmap", func() (any, error) { return e.writeMapping(file) }},
		{"fallocate", func() (any, error) {
			mode := e.random.Uint32N(2) * (unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE)
			return nil, unix.Fallocate(descriptor, mode, e.drawSize(), e.drawSize())
		}},
		{"uncached pread", func() (any, error) {
			content := make([]byte, e.drawSize())
			adviceError := unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
			count, err := file.ReadAt(content, e.drawSize())
			return fmt.Sprintf("%d %x", count, sha256.Sum256(content)), cmp.Or(adviceError, err)
		}},
	}
}

func (e *exerciser) writeMapping(file *os.File) (any, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	copy(mapping[e.random.IntN(len(mapping)):], e.drawContent())
	digest := sha256.Sum256(mapping)
	return digest, unix.Munmap(mapping)
}

func (e *exerciser) listPathOperations() []operation {
	return []operation{
		{"read file", func() (any, error) { return describeEntry(e.drawPath()) }},
		{"write file", func() (any, error) { return nil, os.WriteFile(e.drawPath(), e.drawContent(), 0o640) }},
		{"append", e.appendContent},
		{"copy", e.copyFile},
		{"truncate", func() (any, error) { return nil, os.Truncate(e.drawPath(), e.drawSize()) }},
		{"chmod", func() (any, error) { return nil, unix.Chmod(e.drawPath(), 0o600|e.random.Uint32N(0o100)) }},
		{"symlink", func() (any, error) { return nil, os.Symlink(filepath.Base(e.drawPath()), e.drawPath()) }},
		{"unlink", func() (any, error) { return nil, unix.Unlink(e.drawPath()) }},
		{"mkdir", func() (any, error) { return nil, unix.Mkdir(e.drawDirectory(), 0o750) }},
		{"rmdir", func() (any, error) { return nil, unix.Rmdir(e.drawDirectory()) }},
		{"rename", func() (any, error) { return nil, e.renameEntry(e.drawPath) }},
		{"rename directory", func() (any, error) { return nil, e.renameEntry(e.drawDirectory) }},
		{"list", func() (any, error) { return os.ReadDir(filepath.Dir(e.drawPath())) }},
	}
}

func (e *exerciser) renameEntry(drawPath func() string) error {
	flags := []uint{0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE}[e.random.IntN(4)]
	return unix.Renameat2(unix.AT_FDCWD, drawPath(), unix.AT_FDCWD, drawPath(), flags)
}

// appendContent bypasses the page cache that the open descriptors use.
func (e *exerciser) appendContent() (any, error) {
	file, err := os.OpenFile(e.drawPath(), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	count, err := file.Write(e.drawContent())
	return count, errors.Join(err, file.Close())
}

// copyFile uses copy_file_range.
func (e *exerciser) copyFile() (any, error) {
	source, err := os.OpenFile(e.drawPath(), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	target, err := os.Create(e.drawPath())
	if err != nil {
		return nil, err
	}
	count, err := target.ReadFrom(source)
	return count, errors.Join(err, target.Close())
}
