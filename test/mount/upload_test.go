package mount_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

// The file is larger than one request of copy_file_range.
func testCopyIsClone(t *testing.T, m *mount) {
	if m.runScript("cp --version | grep -c ') [0-8]\\.' || true") != "0" {
		t.Skip("cp uses copy_file_range from coreutils 9.0 on")
	}
	m.startPeer().runScript("head -c 1M /dev/urandom > a; truncate -s 9G a; echo end >> a; echo old > existing")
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
