package mount_test

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestLargeDirectories(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a scan describes every file":     testScanResults,
		"a scan sees earlier changes":     testScanAfterChanges,
		"a listed name may be outdated":   testChangeOfListedName,
		"a temporary file finds its base": testBaseInLargeDirectory,
	})
}

func testScanResults(t *testing.T, m *mount) {
	const fileCount = 3000
	m.update(func(transaction *cowstore.Transaction) (err error) {
		for index := 0; index < fileCount && err == nil; index++ {
			name := fmt.Sprintf("%04d", index*101%fileCount)
			_, err = transaction.Create(t.Context(), m.root+"/"+name, cowstore.WithExtendedAttribute("user."+name, nil))
		}
		return err
	})
	for _, key := range []string{"entry.name", "entry.inode()"} {
		require.Equal(t, strconv.Itoa(fileCount), m.runScript(`python3 -c "
import os
entries = sorted(os.scandir(), key=lambda entry: `+key+`)
print(sum(os.listxattr(entry) == ['user.' + entry.name] for entry in entries))"`), key)
	}
}

func testScanAfterChanges(t *testing.T, m *mount) {
	m.createEmptyFiles(100)
	require.Equal(t, "98 [4, 5] [['user.note']]", m.runScript(`PEER=`+m.startPeer().directory+` python3 -c '
import os
names = sorted(os.listdir())
os.system("cd $PEER; echo new > frame.00060.exr; rm frame.00061.exr")
os.setxattr(os.environ["PEER"] + "/frame.00062.exr", "user.note", b"")
sizes = []
for name in names:
    if name == "frame.00020.exr":
        os.system("echo own > frame.00022.exr; rm frame.00023.exr; echo >> frame.00060.exr")
    try:
        sizes.append(os.stat(name).st_size)
    except FileNotFoundError:
        pass
print(len(sizes), list(filter(None, sizes)), list(filter(None, map(os.listxattr, os.listdir()))))'`))
}

func testChangeOfListedName(t *testing.T, m *mount) {
	for _, name := range []string{"removed", "source", "target"} {
		m.putContent(name, "old")
	}
	require.Len(t, m.findNames("*"), 3)
	m.putContent("removed", "new")
	m.putContent("source", "new")
	require.NoError(t, os.Remove(m.getPath("removed")))
	require.NoError(t, os.Rename(m.getPath("source"), m.getPath("target")))
	require.Equal(t, "new", m.getSingleMatch("*"))
}

func testBaseInLargeDirectory(t *testing.T, m *mount) {
	m.createEmptyFiles(5000)
	content := string(clustertest.GenerateContent(2 << 20))
	m.putContent("scene.usd", content)
	for _, temporaryName := range []string{".scene.usd.Ab12Cd", "tmp_scene.usd", "scene.Xy34Zw"} {
		peer := m.startPeer()
		peer.writeFile(temporaryName, content)
		require.NoError(t, os.Rename(peer.getPath(temporaryName), peer.getPath("scene.usd")))
		require.Less(t, peer.stop(), len(content)/10, temporaryName)
	}
}
