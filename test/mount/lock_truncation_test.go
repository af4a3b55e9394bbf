package mount_test

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// truncateBeforeLock opens name with O_TRUNC and calls requestLock. docs/guide/locks.md requires that request within 1
// s, so after a longer stall it truncates and requests again.
func (m *mount) truncateBeforeLock(name string, requestLock func(*os.File)) *os.File {
	start := time.Now()
	file := m.beginSave(name, "")
	waitUntil(m.t, func() bool {
		if requestLock(file); time.Since(start) < time.Second {
			return true
		}
		start = time.Now()
		require.NoError(m.t, file.Truncate(0))
		return false
	})
	return file
}

func (m *mount) truncateBeforeRefusedFlock(name string) *os.File {
	return m.truncateBeforeLock(name, func(file *os.File) {
		require.ErrorIs(m.t, setFlock(file, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	})
}

// listHolderEdits returns the ways in which a lock's holder changes a file with the content old.
func listHolderEdits(t *testing.T, old string) map[string]func(holder *os.File) {
	replaceContent := func(holder *os.File, content string) {
		require.NoError(t, holder.Truncate(0))
		writeAt(t, holder, content, 0)
	}
	return map[string]func(*os.File){
		"patch":     func(holder *os.File) { writeAt(t, holder, "patch"+old[9:12], 4) },
		"extend":    func(holder *os.File) { writeAt(t, holder, "more", int64(len(old))) },
		"replace":   func(holder *os.File) { replaceContent(holder, "changed"+old[7:]) },
		"identical": func(holder *os.File) { replaceContent(holder, old) },
		"replace and patch": func(holder *os.File) {
			replaceContent(holder, "changed"+old[7:])
			require.NoError(t, holder.Sync())
			writeAt(t, holder, "patch", 10)
		},
		"coalesced patches": func(holder *os.File) {
			for offset := 1; offset < min(len(old), 2000); offset += 10 {
				writeAt(t, holder, "p", int64(offset))
			}
		},
	}
}

// The waiter opens with O_TRUNC before it has the lock. A local directory supplies the expected content.
func testTruncationBeforeLock(t *testing.T, m *mount) {
	peer, local := m.startPeer(), &mount{t: t, directory: t.TempDir()}
	for _, textCount := range []int{1, 1000, 10_000} {
		var old strings.Builder
		for range textCount {
			old.WriteString(hex.EncodeToString(clustertest.GenerateContent(13)))
		}
		for kind, edit := range listHolderEdits(t, old.String()) {
			runSaves := func(holderMount, waiterMount *mount, isEditFirst bool) string {
				name := fmt.Sprint(kind, textCount, isEditFirst)
				holderMount.writeFile(name, old.String())
				holder := holderMount.openFile(name, os.O_RDWR)
				require.NoError(t, setFlock(holder, unix.LOCK_EX))
				if isEditFirst {
					edit(holder)
				}
				// This lock ignores the holder's flock. It is the first request, however long the edit takes.
				waiter := waiterMount.truncateBeforeLock(name, func(file *os.File) {
					require.NoError(t, setRangeLock(file, unix.F_SETLK, unix.F_RDLCK, 0, 0))
				})
				if !isEditFirst {
					edit(holder)
				}
				require.NoError(t, cmp.Or(holder.Close(), setFlock(waiter, unix.LOCK_EX)), name)
				writeAt(t, waiter, "67", 0)
				require.NoError(t, waiter.Close())
				return holderMount.readFile(name)
			}
			for _, isEditFirst := range []bool{false, true} {
				if expected, actual := runSaves(local, local, isEditFirst), runSaves(m, peer, isEditFirst); actual != expected {
					t.Errorf("%s, textCount=%d, isEditFirst=%t: expected %.40q, actual %.40q",
						kind, textCount, isEditFirst, expected, actual)
				}
			}
		}
	}
}

// Two workers open one file with O_TRUNC, and then each writes its own range.
func testTruncationBeforeRangeLock(t *testing.T, m *mount) {
	peer := m.startPeer()
	lockSecondRange := func(old string) (*os.File, error) {
		m.putContent("file", old)
		first, second := m.beginSave("file", ""), peer.beginSave("file", "")
		require.NoError(t, setRangeLock(first, unix.F_SETLKW, unix.F_WRLCK, 0, 3))
		writeAt(t, first, "one", 0)
		require.NoError(t, first.Close())
		return second, setRangeLock(second, unix.F_SETLKW, unix.F_WRLCK, 3, 3)
	}
	second, err := lockSecondRange("")
	require.NoError(t, err)
	writeAt(t, second, "two", 3)
	require.NoError(t, second.Close())
	require.Equal(t, "onetwo", m.getSingleMatch("*"))

	second, err = lockSecondRange("old content")
	require.ErrorIs(t, err, unix.EBUSY)
	require.ErrorIs(t, second.Close(), unix.EBUSY)
	require.Equal(t, "one", m.getSingleMatch("*"))
}

// A writer without a lock does not list its writes, so the truncation cannot be ordered before them.
func testTruncationBeforeUnlockedSave(t *testing.T, m *mount) {
	m.putContent("file", "old")
	waiter := m.beginSave("file", "")
	m.putContent("file", "later save")
	require.ErrorIs(t, setFlock(waiter, unix.LOCK_EX), unix.EBUSY)
	require.ErrorIs(t, waiter.Close(), unix.EBUSY)
	require.Equal(t, "later save", m.getSingleMatch("*"))
}

// The file is so large that its list of writes identifies it by the modification time.
func testTruncationBeforeTouch(t *testing.T, m *mount) {
	m.putContent("file", "old")
	holder, content := m.openFile("file", os.O_RDWR), strings.Repeat("h", 100<<10)
	require.NoError(t, setFlock(holder, unix.LOCK_EX))
	waiter := m.startPeer().truncateBeforeRefusedFlock("file")
	for _, written := range []string{content, content[:1]} {
		writeAt(t, holder, written, 1)
		require.NoError(t, holder.Sync())
		m.runScript("touch -c file; touch -d yesterday file")
	}
	require.NoError(t, cmp.Or(holder.Close(), setFlock(waiter, unix.LOCK_EX)))
	require.Equal(t, "\x00"+content, readContent(t, waiter))
}

// Each job of a queue opens the lock file with O_TRUNC before the first has written its process ID.
func testQueueOfTruncators(t *testing.T, m *mount) {
	runQueue := func(mounts ...*mount) (contents []string) {
		mounts[0].writeFile("lock", "previous job")
		var files []*os.File
		for index := range 6 {
			files = append(files, mounts[index%len(mounts)].truncateBeforeLock("lock", func(file *os.File) {
				require.NoError(t, setRangeLock(file, unix.F_OFD_SETLK, unix.F_RDLCK, 0, 0))
			}))
		}
		for index, file := range files {
			require.NoError(t, setFlock(file, unix.LOCK_EX))
			writeAt(t, file, strings.Repeat(fmt.Sprint(index), len(files)-index), 0)
			contents = append(contents, readContent(t, file))
			require.NoError(t, setFlock(file, unix.LOCK_UN))
		}
		return contents
	}
	require.Equal(t, runQueue(&mount{t: t, directory: t.TempDir()}), runQueue(m, m.startPeer(), m.startPeer()))
}

// The holder writes before and after the waiter's O_TRUNC.
func testHolderAroundTruncation(t *testing.T, m *mount) {
	peer, local := m.startPeer(), &mount{t: t, directory: t.TempDir()}
	finishWaiter := func(holder, waiter *os.File) {
		require.NoError(t, cmp.Or(holder.Close(), setFlock(waiter, unix.LOCK_EX)))
		writeAt(t, waiter, "2", 0)
		require.NoError(t, waiter.Close())
	}
	for name, finish := range map[string]func(holder, waiter *os.File){
		"one commit": func(holder, waiter *os.File) {
			writeAt(t, holder, "1", 2)
			finishWaiter(holder, waiter)
		},
		"many commits": func(holder, waiter *os.File) {
			require.NoError(t, holder.Truncate(0))
			for offset := range int64(80) {
				writeAt(t, holder, "1", offset)
				require.NoError(t, holder.Sync())
			}
			finishWaiter(holder, waiter)
		},
		"two rebases": func(holder, waiter *os.File) {
			writeAt(t, holder, "111", 0)
			require.NoError(t, cmp.Or(holder.Sync(), setRangeLock(waiter, unix.F_SETLK, unix.F_RDLCK, 0, 0), holder.Truncate(0)))
			writeAt(t, holder, "3", 0)
			require.NoError(t, cmp.Or(holder.Sync(), waiter.Sync(), waiter.Close(), holder.Close()))
		},
		"refused waiter": func(holder, waiter *os.File) {
			writeAt(t, holder, "1", 2)
			require.NoError(t, cmp.Or(holder.Sync(), waiter.Sync(), waiter.Close()))
			writeAt(t, holder, "3", 4)
			require.NoError(t, holder.Close())
		},
	} {
		runSaves := func(holderMount, waiterMount *mount) string {
			holderMount.writeFile(name, "old")
			holder := holderMount.beginSave(name, "")
			require.NoError(t, setFlock(holder, unix.LOCK_EX))
			writeAt(t, holder, "a long record", 0)
			waiter := waiterMount.truncateBeforeRefusedFlock(name)
			finish(holder, waiter)
			return holderMount.readFile(name)
		}
		require.Equal(t, runSaves(local, local), runSaves(m, peer), name)
	}
}

// startPeerWithClockOffset returns a peer whose wall clock is ahead by offsetSeconds.
func (m *mount) startPeerWithClockOffset(offsetSeconds int) *mount {
	if runtime.GOARCH != "amd64" || os.Geteuid() != 0 {
		m.t.Skip("offsetting the clock of a process requires x86-64 and root")
	}
	peer := m.startPeer()
	output, err := exec.Command("python3", "../bugs/testdata/core/set_clock_offset.py",
		fmt.Sprint(peer.process.Process.Pid), fmt.Sprint(offsetSeconds)).CombinedOutput()
	require.NoError(m.t, err, "%s", output)
	return peer
}

func testTruncationWithWrongClocks(t *testing.T, m *mount) {
	behind, ahead := m.startPeerWithClockOffset(-30), m.startPeerWithClockOffset(30)
	for index, mounts := range [][2]*mount{{behind, m}, {m, ahead}} {
		name := fmt.Sprint(index)
		m.putContent(name, "old content")
		holder := mounts[0].openFile(name, os.O_RDWR)
		require.NoError(t, setFlock(holder, unix.LOCK_EX))
		waiter := mounts[1].truncateBeforeRefusedFlock(name)
		writeAt(t, holder, "later", 0)
		require.NoError(t, cmp.Or(holder.Close(), setFlock(waiter, unix.LOCK_EX)))
		assert.Equal(t, "later", readContent(t, waiter))
	}

	m.putContent("earlier", "old")
	m.putContent("later", "old")
	afterSave, beforeSave := behind.openFile("earlier", os.O_RDWR), ahead.openFile("later", os.O_RDWR)
	m.putContent("earlier", "save")
	require.NoError(t, cmp.Or(afterSave.Truncate(0), beforeSave.Truncate(0)))
	m.putContent("later", "save")
	assert.NoError(t, setFlock(afterSave, unix.LOCK_EX))
	assert.Empty(t, readContent(t, afterSave))
	assert.ErrorIs(t, setFlock(beforeSave, unix.LOCK_EX), unix.EBUSY)
}

// The holder's release commits the truncation of a waiter that has not requested the lock yet.
func testReleaseBeforeWaitersRequest(t *testing.T, m *mount) {
	peer := m.startPeer()
	m.putContent("lock", "")
	holder := m.openFile("lock", os.O_RDWR)
	require.NoError(t, setFlock(holder, unix.LOCK_EX))
	refused := peer.truncateBeforeRefusedFlock("lock")
	writeAt(t, holder, "holder", 0)
	require.NoError(t, holder.Sync())
	waiter := m.beginSave("lock", "")
	require.NoError(t, cmp.Or(refused.Close(), setFlock(holder, unix.LOCK_UN), setFlock(waiter, unix.LOCK_EX)))
	writeAt(t, waiter, "w", 0)
	require.NoError(t, waiter.Sync())
	require.Equal(t, "w", m.getSingleMatch("*"))
}

func TestUnlockLeavesTruncationOfAnotherVersion(t *testing.T) {
	m := startMount(t, startCluster(t, "retention=1h", "lease_ttl=5m"))
	peer := m.startPeer()
	// A release visits the inodes in a random order.
	for index := range 6 {
		name := fmt.Sprint("lock", index)
		m.putContent(name, "old")
		holder := m.beginSave(name, "")
		require.NoError(t, setFlock(holder, unix.LOCK_EX))
		// This lock ignores the flock. It marks the truncation as a refused flock does, but without a deadline.
		job := peer.openFile(name, os.O_RDWR)
		require.NoError(t, cmp.Or(setRangeLock(job, unix.F_SETLK, unix.F_WRLCK, 0, 0), job.Truncate(0), job.Close()))
		writeAt(t, holder, "held", 0)
		waiter := exec.CommandContext(t.Context(), "sh", "-c", `exec 9> "$0"; echo; exec sleep 600`, m.getPath(name))
		output, err := waiter.StdoutPipe()
		require.NoError(t, cmp.Or(err, waiter.Start()))
		t.Cleanup(func() { _ = waiter.Wait() })
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
		writeAt(t, holder, "done", 0)
		require.NoError(t, setFlock(holder, unix.LOCK_UN))
		require.Equal(t, "done", m.getSingleMatch(name+"*"))
	}
}
