package mount_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

var readCountPattern = regexp.MustCompile(`seconds_count\{method="(?:Lookup|ListDirectory)"\S* (\d+)`)

func TestLargeDirectories(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a scan is batched":               testScanRequests,
		"a scan sees earlier changes":     testScanAfterChanges,
		"a listed name may be outdated":   testChangeOfListedName,
		"a temporary file finds its base": testBaseInLargeDirectory,
	})
}

// countCatalogReads returns the number of lookups and listings that the cluster has served.
func (m *mount) countCatalogReads() (total int) {
	nodes, err := m.cluster.ListNodes()
	require.NoError(m.t, err)
	for _, node := range nodes {
		response, err := http.Get("http://" + node.MetricsAddress + "/metrics")
		require.NoError(m.t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(m.t, err)
		require.NoError(m.t, response.Body.Close())
		for _, match := range readCountPattern.FindAllStringSubmatch(string(metrics), -1) {
			count, _ := strconv.Atoi(match[1])
			total += count
		}
	}
	return total
}

func testScanRequests(t *testing.T, m *mount) {
	const fileCount = 3000
	m.update(func(transaction *cowstore.Transaction) (err error) {
		for index := 0; index < fileCount && err == nil; index++ {
			_, err = transaction.Create(t.Context(), fmt.Sprintf("%s/%04d", m.root, index*101%fileCount))
		}
		return err
	})
	for _, key := range []string{"entry.name", "entry.inode()"} {
		before := m.countCatalogReads()
		m.runScript(`python3 -c "
import os, time
entries = sorted(os.scandir(), key=lambda entry: ` + key + `)
time.sleep(0.2)  # The kernel's cached names expire.
for entry in entries: os.listxattr(entry)"`)
		count := m.countCatalogReads() - before
		require.Positive(t, count)
		require.Less(t, count, fileCount/10, key)
	}
}

func testScanAfterChanges(t *testing.T, m *mount) {
	m.createEmptyFiles(100)
	require.Equal(t, "98 [4, 5] [['user.note']]", m.runScript(`PEER=`+m.startPeer().directory+` python3 -c '
import os, time
names = sorted(os.listdir())
os.system("cd $PEER; echo new > frame.00060.exr; rm frame.00061.exr")
os.setxattr(os.environ["PEER"] + "/frame.00062.exr", "user.note", b"")
time.sleep(0.2)  # The cached names expire.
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
