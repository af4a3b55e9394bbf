package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// TestUploads checks that a rewrite continues a file's history and uploads only the blocks that changed.
func TestUploads(t *testing.T) {
	const blockCount = 400
	// edit makes a local copy with four blocks changed, the first among them.
	const edit = `cat scene.usd > $LOCAL/a; for i in 0 100 200 300; do
		printf edited | dd of=$LOCAL/a bs=64K seek=$i conv=notrunc status=none; done; `
	scenarios := map[string]func(*testing.T, *mount){"Copy": testCopyIsClone, "PartialCopy": testPartialCopy}
	for name, save := range map[string]string{
		"Truncation":    "cat $LOCAL/a > scene.usd",
		"RelatedName":   "cat $LOCAL/a > .scene.usd.Xk3; mv .scene.usd.Xk3 scene.usd",
		"UnrelatedName": "cat $LOCAL/a > other1x; mv other1x scene.usd",
		"ReopenedEmpty": "name=$(mktemp -p .); cat $LOCAL/a > $name; mv $name scene.usd",
		"Backup":        "cat $LOCAL/a > scene.usd@; mv scene.usd scene.usd1; mv scene.usd@ scene.usd",
	} {
		scenarios[name] = func(t *testing.T, m *mount) {
			m.putContent("scene.usd", string(clustertest.GenerateContent(blockCount*blockSize)))
			for index := range 10 {
				m.putContent(fmt.Sprint("other", index), string(clustertest.GenerateContent(2*blockSize)))
			}
			m.runScript(edit + save + "; cmp $LOCAL/a $(ls -v .cowstore-versions/scene.usd/* | tail -1)")
			require.Equal(t, 2, m.countVersions("scene.usd"))
			require.Equal(t, "edited", m.getContent("scene.usd")[300*blockSize:][:6])
			require.Less(t, m.stop(), blockCount*blockSize*2/100)
		}
	}
	runScenarios(t, scenarios)
}

func TestShiftedSavesAndCopiesShareBlocks(t *testing.T) {
	const size = 200 * blockSize
	const shift = "(echo header; cat v1/a.exr) > $LOCAL/a; "
	scenarios := map[string]func(*testing.T, *mount){}
	for name, script := range map[string]string{
		"ShiftByTruncation": shift + "cat $LOCAL/a > v1/a.exr; cmp $LOCAL/a v1/a.exr",
		"ShiftByRename":     shift + "cat $LOCAL/a > v1/b; mv v1/b v1/a.exr; cmp $LOCAL/a v1/a.exr",
		"ExistingTarget":    "echo old > b; dd if=v1/a.exr of=b bs=1M status=none; cmp v1/a.exr b",
		"OtherDirectory":    "mkdir v2; dd if=v1/a.exr of=v2/b bs=1M status=none; cmp v1/a.exr v2/b",
	} {
		scenarios[name] = func(t *testing.T, m *mount) {
			m.putContent("v1/a.exr", string(clustertest.GenerateContent(size)))
			m.runScript(script)
			require.Less(t, m.stop(), size/100)
		}
	}
	scenarios["CopyOverAllOfAFile"] = func(t *testing.T, m *mount) {
		m.putContent("a", "0123456789")
		source, target := m.openFile("a", os.O_RDONLY), m.beginSave("b", "old")
		_, err := unix.CopyFileRange(int(source.Fd()), nil, int(target.Fd()), new(int64), 100, 0)
		require.NoError(t, errors.Join(err, source.Close(), target.Close()))
		require.Equal(t, "0123456789", m.getContent("b"))
		require.Zero(t, m.stop())
	}
	scenarios["Holes"] = func(t *testing.T, m *mount) {
		m.putContent("a", "0123456789")
		require.Equal(t, "0123\nend", m.runScript(`truncate -s 1T a; echo end >> a; fallocate -p -o 4 -l 1023G a
			tar --sparse -cf $LOCAL/a.tar a; cd $LOCAL; tar -xf a.tar; head -c 10 a | tr -d '\0'; echo; tail -c 4 a`))
	}
	runScenarios(t, scenarios)
}

func TestRewrittenOpenFileHoldsAtMostThreeTimesItsSize(t *testing.T) {
	const size = 2 << 20
	m := startMount(t, startCluster(t, "epoch_interval=100ms", "lease_ttl=5s", "grace_period=0"))
	file := m.beginSave("state", "")
	var content []byte
	for range 12 {
		content = clustertest.GenerateContent(size)
		_, err := file.WriteAt(content, 0)
		require.NoError(t, err)
	}
	m.cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return status.UsedBytes <= 3*3*size })
	_, err := m.statEntry("state")
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, file.Close())
	require.True(t, string(content) == m.getContent("state"))
}

// The file is larger than one request of copy_file_range.
func testCopyIsClone(t *testing.T, m *mount) {
	if m.runScript("cp --version | grep -c ') [0-8]\\.' || true") != "0" {
		t.Skip("cp uses copy_file_range from coreutils 9.0 on")
	}
	m.startPeer().runScript(
		"seq 200000 > a; truncate -s 1M a; truncate -s 9G a; echo end >> a; echo old > existing")
	require.Equal(t, "end\nend", m.runScript("cp a b; cp a existing; cmp -n 2M a b; tail -qc 4 b existing"))
	require.Equal(t, 2, m.countVersions("existing"))
	require.Zero(t, m.stop())
}

func testPartialCopy(t *testing.T, m *mount) {
	m.putContent("a", "0123456789")
	source, target := m.openFile("a", os.O_RDONLY), m.beginSave("b", "")
	for _, offset := range []int64{0, 2, 7} {
		count, err := unix.CopyFileRange(int(source.Fd()), &offset, int(target.Fd()), nil, 2, 0)
		require.NoError(t, err)
		require.Equal(t, 2, count)
	}
	require.NoError(t, target.Truncate(8))
	require.NoError(t, target.Close())
	require.Equal(t, "012378\x00\x00", m.getContent("b"))
}
