package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKilledProducers(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a killed job publishes nothing":                     testKilledJobs,
		"a job that survives a kill publishes":               testSurvivingJobs,
		"terminated workers leave their results in mappings": testTerminatedMappers,
		"a killed non-writer blocks no truncation or rename": testKilledNonWriter,
		"a job outlives its launcher and a killed step":      testJobWithoutLauncher,
		"a zombie opener interrupts no later writeback":      testWritebackBesideZombieOpener,
		"a killed step waits for its exiting supervisor":     testKillBesideExitingSupervisor,
		"a lock reports the loss of a survivor's truncation": testTruncationBesideKilledOpener,
	})
}

// runJobs runs each job in each shell with a file that has the content "old" in $0, and calls check with its name.
func (m *mount) runJobs(jobs map[string]string, check func(name, job, output string)) {
	index := 0
	for job, output := range jobs {
		for _, shell := range shells {
			index++
			name := fmt.Sprint(shell, index)
			m.putContent(name, "old")
			m.runScript(fmt.Sprintf(`cd $LOCAL; mkfifo gate
				printf '#!/bin/sh\nprintf partial; kill -KILL $$' > killed
				printf '#!/bin/sh\n/bin/echo first; kill -KILL $$' > script
				printf '#!/bin/sh\necho warning >&2; exec yes' > tool
				printf '#!/bin/sh\necho sample; echo > $LOCAL/gate; exec sleep 600' > monitor
				printf '#!/bin/sh\nkilled; exec >&-; true' > closer
				chmod +x *; cd $MOUNT; PATH=$LOCAL:$PATH env --default-signal=PIPE %s -c '%s; true' %s || true`,
				shell, job, name))
			waitUntil(m.t, func() bool { return m.countVersions(name)+len(m.findNames(name+".recovered-*")) > 1 })
			check(name, job, output)
		}
	}
}

func testKilledJobs(t *testing.T, m *mount) {
	m.runJobs(map[string]string{
		`exec > $0; /bin/echo first; kill -KILL $$`: "first\n",
		`script > $0`:                       "first\n",
		`timeout 600 script > $0`:           "first\n",
		`{ /bin/echo first; killed; } > $0`: "first\npartial",
	}, func(name, job, output string) {
		require.Equal(t, "old", m.getContent(name), "%s: %s", name, job)
		require.Equal(t, output, m.getSingleMatch(name+".recovered-*"), "%s: %s", name, job)
	})
}

func testSurvivingJobs(t *testing.T, m *mount) {
	m.runJobs(map[string]string{
		`for _ in 1 2; do tool | head -1; done > $0 2>&1`: "warning\ny\nwarning\ny\n",
		`{ closer; } > $0`:                                                "partial",
		`{ yes | head -1 | grep n; } > $0 2>&1`:                           "",
		`exec > $0 2>&1; yes | head -0; echo a > /dev/stderr; echo later`: "later\n",
		`exec > $0; monitor & read line < $LOCAL/gate; kill $!`:           "sample\n",
	}, func(name, job, output string) {
		require.Equal(t, output, m.getContent(name), "%s: %s", name, job)
	})
}

func testTerminatedMappers(t *testing.T, m *mount) {
	for _, end := range []string{"mapping.close()", "del mapping"} {
		m.putContent("file", "old")
		m.runScript(`python3 -c '
import mmap, os
with open("file", "r+b") as file:
    mapping = mmap.mmap(file.fileno(), 0)
if os.fork() == 0:
    mapping[:] = b"new"
    os.kill(os.getpid(), 15)
os.wait()
` + end + `'`)
		waitUntil(t, func() bool { return m.getContent("file") == "new" || len(m.findNames("*")) > 1 })
		require.Equal(t, "new", m.getSingleMatch("*"), end)
	}
}

func testKilledNonWriter(t *testing.T, m *mount) {
	createFile := func(name string) *os.File {
		file, child := m.openFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL), exec.Command("sh", "-c", "kill -TERM $$")
		child.Stdout = file
		require.Error(t, child.Run())
		return file
	}
	file := createFile("written")
	m.writeFile("written", "result")
	require.Equal(t, "result", readContent(t, file))
	require.NoError(t, file.Close())

	file = createFile("temporary")
	require.NoError(t, os.Rename(m.getPath("temporary"), m.getPath("renamed")))
	writeAt(t, file, "result", 0)
	require.NoError(t, file.Close())
	require.Equal(t, "result", m.getContent("renamed"))
}

func testWritebackBesideZombieOpener(t *testing.T, m *mount) {
	m.putContent("file", "old")
	m.runScript(`python3 -c '
import mmap, os, select
read_end, write_end = os.pipe()
if os.fork() == 0:
    descriptor, opener = os.open("file", os.O_RDWR), os.pidfd_open(os.getpid())
    if os.fork() != 0:
        os.close(descriptor)
        os.kill(os.getpid(), 9)
    select.select([opener], [], [])
    with mmap.mmap(descriptor, 0) as mapping:
        mapping[:] = b"new"
    os.close(descriptor)
    os._exit(0)
os.close(write_end)
os.read(read_end, 1)'`)
	require.Equal(t, "new", m.getContent("file"))
}

func testTruncationBesideKilledOpener(t *testing.T, m *mount) {
	m.putContent("file", "old content")
	m.runScript(`python3 -c '
import errno, fcntl, os, select
read_end, write_end = os.pipe()
if os.fork() == 0:
    descriptor, opener = os.open("file", os.O_RDWR), os.pidfd_open(os.getpid())
    os.write(descriptor, b"partial")
    if os.fork() != 0:
        os.kill(os.getpid(), 9)
    select.select([opener], [], [])
    os.ftruncate(descriptor, 5)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    except OSError as error:
        os.write(write_end, errno.errorcode[error.errno].encode())
    os._exit(0)
os.close(write_end)
assert os.read(read_end, 16) == b"EIO"'`)
	require.Equal(t, "old content", m.getContent("file"))
	require.Equal(t, "parti", m.getSingleMatch("file.recovered-*"))
}

func testJobWithoutLauncher(t *testing.T, m *mount) {
	m.runScript(`mkfifo $LOCAL/gate
		export JOB='read line < $LOCAL/gate; sh -c "echo; kill -PIPE \$\$"; : > /dev/stdout; echo end; exec >&-'
		{ sh -c 'exec 3>&1 > log; sh -c "$JOB" &'; echo > $LOCAL/gate; } | cat`)
	require.Equal(t, "\x00end\n", m.getSingleMatch("*"))
	require.Equal(t, []string{"log"}, m.findNames("*"))
}
