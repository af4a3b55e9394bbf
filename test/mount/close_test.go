package mount_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestCommitPoints checks which events publish a file's writes, and which must not.
func TestCommitPoints(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"LastClose":                  testLastClose,
		"CloseBesideIdleWriter":      testCloseBesideIdleWriter,
		"CloseBesideSameAccessMode":  testCloseBesideSameAccessMode,
		"CloseBesideMapping":         testCloseBesideMapping,
		"MappingBesideUnrelatedKill": testMappingBesideUnrelatedKill,
		"KilledMapperAfterExec":      testKilledMapperAfterExec,
		"Fsync":                      testFsync,
		"Redirection":                testRedirection,
		"BackgroundChild":            testBackgroundChild,
		"PassedDescriptor":           testPassedDescriptor,
		"CloseDuringSpawn":           testCloseDuringSpawn,
		"SurvivingWriter":            testSurvivingWriter,
		"KilledWriter":               testKilledWriter,
		"KilledChild":                testKilledChild,
		"MappingOutlivesDescriptor":  testMappingOutlivesDescriptor,
		"MappingWithCleanPages":      testMappingWithCleanPages,
		"KilledStep":                 testKilledStep,
		"SynchronousWrite":           testSynchronousWrite,
		"TerminatedWorkers":          testTerminatedWorkers,
		"KilledMount":                testKilledMount,
		"BusyUnmount":                testBusyUnmount,
		"UnprivilegedUser":           testUnprivilegedUser,
	})
}

func testLastClose(t *testing.T, m *mount) {
	m.putContent("a", "old")
	file := m.beginSave("a", "first ")
	descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	// The child closes its copy of the descriptor at execve.
	m.runScript("true")
	require.Equal(t, "old", m.getContent("a"))

	_, err = unix.Write(descriptor, []byte("second"))
	require.NoError(t, err)
	require.NoError(t, unix.Close(descriptor))
	require.Equal(t, "first second", m.getContent("a"))
	require.Equal(t, 2, m.countVersions("a"))

	require.NoError(t, m.openFile("a", os.O_RDWR).Close())
	require.Equal(t, 2, m.countVersions("a"))
}

func testCloseBesideIdleWriter(t *testing.T, m *mount) {
	for index, modes := range [][2]int{{os.O_RDWR, os.O_WRONLY}, {os.O_WRONLY, os.O_RDWR}, {os.O_RDWR, os.O_RDWR}} {
		name := fmt.Sprint(index)
		m.putContent(name, "old")
		m.openFile(name, modes[0])
		saver := m.openFile(name, modes[1])
		writeAt(t, saver, "own", 0)
		m.putContent(name, "other")
		assert.ErrorIs(t, saver.Close(), unix.EBUSY, name)
		require.Equal(t, "own", m.waitForSingleMatch(name+".conflict-*"))
	}

	m.requireRefusedClose(t, os.O_RDWR)
}

// requireRefusedClose exceeds a quota through a write-only descriptor, beside an idle one that has idleMode.
func (m *mount) requireRefusedClose(t *testing.T, idleMode int) {
	m.putContent("refused", "")
	m.openFile("refused", idleMode)
	saver := m.openFile("refused", os.O_WRONLY)
	writeAt(t, saver, strings.Repeat("x", 200), 0)
	m.cluster.MustRun(t, "quota", "set", m.root, "100")
	require.ErrorIs(t, saver.Close(), unix.EDQUOT)
}

func testCloseBesideSameAccessMode(t *testing.T, m *mount) {
	if os.Getuid() != 0 {
		t.Skip("the mount may need root to trace the test process")
	}
	m.putContent("a", "old")
	m.openFile("a", os.O_RDWR)
	saver := m.beginSave("a", "new")
	duplicate, err := unix.FcntlInt(saver.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, errors.Join(err, saver.Close()))
	assert.Equal(t, "old", m.getContent("a"))
	require.NoError(t, unix.Close(duplicate))
	assert.Equal(t, "new", m.getContent("a"))

	m.requireRefusedClose(t, os.O_WRONLY)
}

// mappedCloseProgram closes two files beside a mapping of another open, and the first also beside one of its own.
const mappedCloseProgram = `python3 -c '
import ctypes, mmap, os, sys
def open_and_map(name):
    descriptor = os.open(name, os.O_RDWR)
    assert ctypes.CDLL(None).mmap(None, ctypes.c_size_t(1), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED,
        descriptor, ctypes.c_long(0)) != -1
    return descriptor
for name, saver in ("own", open_and_map("own")), ("other", os.open("other", os.O_RDWR)):
    open_and_map(name)
    os.write(saver, b"new")
    os.close(saver)
    print(open(f"{sys.argv[1]}/{name}").read())' `

func testCloseBesideMapping(t *testing.T, m *mount) {
	if os.Getuid() != 0 {
		t.Skip("the mount may need root to trace the writer")
	}
	m.putContent("own", "old")
	m.putContent("other", "old")
	require.Equal(t, "old\nnew", m.runScript(mappedCloseProgram+m.startPeer().directory))
	waitUntil(t, func() bool { return m.getContent("own") == "new" })
}

func testFsync(t *testing.T, m *mount) {
	file := m.beginSave("a", "first")
	_, err := m.statEntry("a")
	require.ErrorIs(t, err, os.ErrNotExist)
	require.Equal(t, []string{"a"}, m.findNames("*"))

	require.NoError(t, file.Sync())
	_, err = file.WriteString(" second")
	require.NoError(t, err)
	require.Equal(t, "first", m.getContent("a"))
	require.NoError(t, file.Close())
	require.Equal(t, "first second", m.getContent("a"))
}

// bash opens the file in the child, and dash in the parent.
var shells = []string{"bash", "sh"}

func testRedirection(t *testing.T, m *mount) {
	for _, shell := range shells {
		m.runScript(
			shell + ` -c '/bin/echo 1 > $0; { /bin/echo 2; echo 3; /bin/echo 4; } > $0; sh -c "echo 5; exit 1" >> $0; true'`)
		require.Equal(t, "2\n3\n4\n5\n", m.getContent(shell))
		require.Equal(t, 3, m.countVersions(shell))
		m.runScript(shell + ` -c ': > $0'`)
		require.Empty(t, m.getContent(shell))
	}
}

// The opener exits while a child that has not written yet holds the descriptor.
func testBackgroundChild(t *testing.T, m *mount) {
	m.runScript(`mkfifo $LOCAL/gate
		bash -c 'exec 3> a; echo parent >&3; { read < $LOCAL/gate; echo child >&3; exec 3>&-; } &'
		echo > $LOCAL/gate`)
	require.Equal(t, "parent\nchild\n", m.getContent("a"))
	require.Equal(t, 1, m.countVersions("a"))
}

// A child that another thread has forked holds every descriptor until its execve. close must still wait for the commit.
func testCloseDuringSpawn(t *testing.T, m *mount) {
	ctx, cancel := context.WithCancel(t.Context())
	var spawners sync.WaitGroup
	defer spawners.Wait()
	defer cancel()
	for range 3 {
		spawners.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	for index := range 150 {
		m.writeFile("a", fmt.Sprint(index))
		require.Equal(t, fmt.Sprint(index), m.getContent("a"))
	}
}

// A writer that shares the file with a killed one keeps the inode, and can repair the content as a database would.
func testSurvivingWriter(t *testing.T, m *mount) {
	const appendAndDie = `sh -c 'cat <&3 > /dev/null; printf " partial" >&3; kill -KILL $$' 3<> a || true`
	m.putContent("a", "old")
	survivor := m.openFile("a", os.O_RDWR)
	m.runScript(appendAndDie)
	require.Equal(t, "old partial", readContent(t, survivor))
	require.ErrorIs(t, survivor.Sync(), unix.EIO)
	require.Equal(t, "old", m.getContent("a"))
	_, err := survivor.WriteString("rolled back")
	require.NoError(t, err)
	require.NoError(t, survivor.Sync())
	require.Equal(t, "rolled back", m.getSingleMatch("*"))

	m.runScript(appendAndDie)
	m.writeFile("a", "next save")
	require.Equal(t, "next save", m.getContent("a"))
	require.Equal(t, "rolled back partial", m.getSingleMatch("a.recovered-*"))
}

func testKilledWriter(t *testing.T, m *mount) {
	for _, shell := range shells {
		for index, end := range []string{`kill -KILL \$\$`, `kill -TERM \$\$`, "exit 139"} {
			name := fmt.Sprint(shell, index)
			m.putContent(name+".usd", "old")
			m.runScript(
				fmt.Sprintf(`%s -c 'sh -c "%s" > $0; sh -c "printf partial; %[2]s" > $0; true' %s.usd`, shell, end, name))
			require.Equal(t, "old", m.readFile(name+".usd"))
			require.Equal(t, 1, m.countVersions(name+".usd"))
			require.Equal(t, "partial", m.getSingleMatch(name+".usd.recovered-*"))
		}
	}
}

// A killed child that only inherited the descriptor does not spoil its parent's save.
func testKilledChild(t *testing.T, m *mount) {
	m.runScript(`exec 3> a; sh -c 'kill -KILL $$' || echo 1 >&3; sh -c 'kill -KILL $$' || true`)
	require.Equal(t, "1\n", m.getSingleMatch("a"))
}

// mapperVariable names the file that a child process of the test maps.
const mapperVariable = "COWSTORE_TEST_MAPPED_FILE"

// runMapper maps a file, closes the descriptor between two writes, and exits at the end of stdin.
func runMapper(path string) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		log.Fatal(err)
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, 2, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		log.Fatal(err)
	}
	mapping[0] = '1'
	if err := file.Close(); err != nil {
		log.Fatal(err)
	}
	mapping[1] = '2'
	fmt.Println()
	_, _ = io.ReadAll(os.Stdin)
	os.Exit(0)
}

func startMapper(t *testing.T, m *mount, name string) (*exec.Cmd, io.Closer) {
	mapper := exec.CommandContext(t.Context(), os.Args[0])
	mapper.Env, mapper.Stderr = append(os.Environ(), mapperVariable+"="+m.getPath(name)), t.Output()
	stdin, err := mapper.StdinPipe()
	require.NoError(t, err)
	stdout, err := mapper.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, mapper.Start())
	_, err = bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	return mapper, stdin
}

func testMappingOutlivesDescriptor(t *testing.T, m *mount) {
	m.putContent("a", "old")
	mapper, _ := startMapper(t, m, "a")
	require.NoError(t, mapper.Process.Kill())
	require.Error(t, mapper.Wait())
	require.Equal(t, "12d", m.waitForSingleMatch("a.recovered-*"))

	mapper, stdin := startMapper(t, m, "a")
	require.Equal(t, "old", m.getContent("a"))
	require.NoError(t, stdin.Close())
	require.NoError(t, mapper.Wait())
	waitUntil(t, func() bool { return m.countVersions("a") == 2 })
	require.Equal(t, "12d", m.getContent("a"))
}

// After a writeback, the end of a process that has only a mapping causes no request but the RELEASE.
func testMappingWithCleanPages(t *testing.T, m *mount) {
	program, err := filepath.Abs("testdata/mapper.py")
	require.NoError(t, err)
	for steps, isPublished := range map[string]bool{
		"write writeback kill": false, "write writeback": true, "write writeback unmap": true, "write unmap": true,
		"fork write kill": false, "fork write writeback kill": false, "fork write writeback": true,
		"fork share write kill": false, "fork share write": true,
	} {
		for index := range 6 {
			name := fmt.Sprint(strings.ReplaceAll(steps, " ", "-"), index)
			m.putContent(name, "old")
			m.runScript(fmt.Sprintf("python3 -S %s %s %s || [ $? = 137 ]", program, name, steps))
			waitUntil(t, func() bool { return m.countVersions(name)+len(m.findNames(name+".recovered-*")) == 2 })
			if !isPublished {
				require.Equal(t, "old", m.getContent(name), steps)
				name += ".recovered-*"
			}
			require.Equal(t, "new", m.getSingleMatch(name), steps)
		}
	}
}

// spawnedMapperProgram maps a file, and runs itself as a worker that maps the inherited descriptor and outlives it.
const spawnedMapperProgram = `export PROGRAM='
import ctypes, mmap, os, subprocess, sys, time
descriptor = int(sys.argv[1]) if sys.argv[1:] else os.open("a", os.O_RDWR)
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
if sys.argv[1:]:
    launcher = os.getppid()
    os.close(descriptor)
    print(flush=True)
    while os.getppid() == launcher:
        time.sleep(0.005)
    ctypes.memmove(address, b"n", 1)
    os.kill(os.getpid(), 9)
worker = subprocess.Popen([sys.executable, "-c", os.environ["PROGRAM"], str(descriptor)], pass_fds=[descriptor],
    stdout=subprocess.PIPE)
worker.stdout.readline()
os.close(descriptor)'; python3 -c "$PROGRAM"`

func testKilledMapperAfterExec(t *testing.T, m *mount) {
	m.putContent("a", "old")
	m.runScript(spawnedMapperProgram)
	waitUntil(t, func() bool { return m.countVersions("a")+len(m.findNames("a.recovered-*")) > 1 })
	require.Equal(t, "old", m.getContent("a"))
	require.Equal(t, "nld", m.getSingleMatch("a.recovered-*"))
}

// The next mount recovers the writes of a killed one, and leaves those of a running one alone.
func testKilledMount(t *testing.T, m *mount) {
	m.putContent("a", "old")
	m.putContent("patched", "old content")
	content := strings.Repeat("partial", 1<<20)
	file, patched := m.beginSave("a", content), m.openFile("patched", os.O_WRONLY)
	_, err := patched.WriteString("new")
	require.NoError(t, errors.Join(err, patched.Truncate(5), patched.Truncate(6)))
	for _, name := range []string{"unlinked", "unlinked-first"} {
		temporary := m.beginSave(name, "private")
		if name == "unlinked-first" {
			require.NoError(t, temporary.Sync())
		}
		require.NoError(t, os.Remove(m.getPath(name)))
		writeAt(t, temporary, "more", 0)
		defer temporary.Close()
	}
	peer := newMount(t, m.cluster)
	peer.recoveryDirectory = m.recoveryDirectory
	peer.start(peer.newCommand())
	running := peer.beginSave("running", "work")
	require.NoError(t, m.process.Process.Kill())
	require.Error(t, m.process.Wait())
	require.Error(t, file.Close())

	m.start(m.newCommand())
	require.Equal(t, "old", m.readFile("a"))
	require.True(t, content == m.waitForSingleMatch("a.recovered-*"))
	require.True(t, content == m.readLocalCopy("a"))
	require.Equal(t, "new c\x00", m.waitForSingleMatch("patched.recovered-*"))
	waitUntil(t, func() bool {
		journals, _ := filepath.Glob(m.recoveryDirectory + "/*.journal")
		return len(journals) == 1
	})
	require.Empty(t, m.findNames("unlinked*"))
	m.stop()
	require.NoError(t, running.Close())
	require.Equal(t, "work", peer.getSingleMatch("*"))
	spools, err := filepath.Glob(m.recoveryDirectory + "/cowstore-spool-*")
	require.NoError(t, err)
	require.Empty(t, spools)
}

func testBusyUnmount(t *testing.T, m *mount) {
	m.putContent("a", "old")
	file := m.beginSave("a", "partial")
	m.stop()
	require.Error(t, file.Close())

	m.start(m.newCommand())
	require.Equal(t, "old", m.readFile("a"))
	require.Equal(t, "partial", m.getSingleMatch("a.recovered-*"))
}

func testSynchronousWrite(t *testing.T, m *mount) {
	for _, access := range []int{os.O_WRONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND, os.O_RDWR | unix.O_DIRECT} {
		for _, synchronous := range []int{unix.O_SYNC, unix.O_DSYNC} {
			name := fmt.Sprint(access | synchronous)
			_, err := m.openFile(name, os.O_CREATE|access|synchronous).WriteString("durable")
			require.NoError(t, err)
			require.Equal(t, "durable", m.getContent(name))
		}
	}
}

// A program that outlives its killed workers publishes their output, unless it only reports their failure.
func testTerminatedWorkers(t *testing.T, m *mount) {
	const worker = `printf output; kill -TERM $$`
	file, child := m.beginSave("opened", ""), exec.Command("sh", "-c", worker)
	child.Stdout = file
	require.Error(t, child.Run())
	require.NoError(t, file.Close())
	require.Equal(t, "output", m.getSingleMatch("opened"))

	for _, shell := range shells {
		m.runScript(fmt.Sprintf(`export WORKER='%s' JOB='sh -c "$WORKER"; exit $0'
			%s -c 'sh -c "$JOB" 0 > $0-succeeded; sh -c "$JOB" 124 > $0-failed; true'`, worker, shell))
		require.Equal(t, "output", m.getSingleMatch(shell+"-succeeded"))
		require.Equal(t, "output", m.getSingleMatch(shell+"-failed.recovered-*"))
	}
}

// A job that survives a killed step has saved its output, whatever its own exit status.
func testKilledStep(t *testing.T, m *mount) {
	for _, shell := range shells {
		for index, command := range []string{
			`sh -c "step; exit 3" > $0`,
			`sh -c "timeout 600 sh -c \"step; exit\"; exit 3" > $0`,
			`exec > $0; step; exit 3`,
			`{ step; /bin/echo; } > $0`,
		} {
			name := fmt.Sprint(shell, index)
			m.runScript(fmt.Sprintf(`printf '#!/bin/sh\nprintf output; kill -KILL $$' > $LOCAL/step; chmod +x $LOCAL/step
				PATH=$LOCAL:$PATH %s -c '%s; exit 3' %s || [ $? = 3 ]`, shell, command, name))
			require.Equal(t, "output", strings.TrimSpace(m.getContent(name)), command)
		}
	}
	require.Empty(t, m.findNames("*recovered*"))
}
