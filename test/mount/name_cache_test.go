package mount_test

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

var (
	namespaceReadPattern = regexp.MustCompile(
		`(?m)^cowstore_request_duration_seconds_count\{method="(?:Lookup|ListDirectory|\w+Directories)"\} (\d+)`)
	declinePattern = regexp.MustCompile(`(?m)^cowstore_cache_revocations_total (\d+)`)
)

// sumCatalogMetric adds up the samples that match pattern on all catalog replicas.
func (m *mount) sumCatalogMetric(pattern *regexp.Regexp) (sum int) {
	nodes, err := m.cluster.ListNodes()
	require.NoError(m.t, err)
	for _, node := range nodes {
		if !strings.HasPrefix(node.Name, "catalog") {
			continue
		}
		response, err := http.Get("http://" + node.MetricsAddress + "/metrics") //nolint:noctx // It is the test's own node.
		require.NoError(m.t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(m.t, cmp.Or(err, response.Body.Close()))
		for _, match := range pattern.FindAllSubmatch(text, -1) {
			count, _ := strconv.Atoi(string(match[1]))
			sum += count
		}
	}
	return sum
}

// waitUntilCached returns once call needs no read of the catalog.
func (m *mount) waitUntilCached(call func()) {
	m.t.Helper()
	waitUntil(m.t, func() bool {
		readCount := m.sumCatalogMetric(namespaceReadPattern)
		call()
		return m.sumCatalogMetric(namespaceReadPattern) == readCount
	})
}

// describeShot returns what programs can see of the directory shot below top without opening a file.
func (m *mount) describeShot(top string) (description string) {
	entries, _ := os.ReadDir(m.getPath(top + "/shot"))
	for _, entry := range entries {
		description += entry.Name() + " "
	}
	for _, name := range []string{"shot", "shot/scene", "shot/new"} {
		info, err := os.Lstat(m.getPath(top + "/" + name))
		if err != nil {
			description += fmt.Sprintf("[%s absent]", name)
			continue
		}
		size, _ := unix.Getxattr(m.getPath(top+"/"+name), "user.note", nil)
		description += fmt.Sprintf("[%s %s %d %d %d]", name, info.Mode(), info.Size(), info.ModTime().UnixNano(), size)
	}
	return description
}

func TestCachedNamesFollowEachCommit(t *testing.T) {
	note := cowstore.WithExtendedAttribute("user.note", []byte("note"))
	changes := map[string]func(m *mount, top string){
		"version":  func(m *mount, top string) { m.putContent(top+"/shot/scene", "a later version") },
		"creation": func(m *mount, top string) { m.putContent(top+"/shot/new", "new") },
		"own-save": func(m *mount, top string) { m.writeFile(top+"/shot/scene", "saved here") },
		"own-rename": func(m *mount, top string) {
			require.NoError(m.t, os.Rename(m.getPath(top+"/shot/scene"), m.getPath(top+"/shot/new")))
		},
		"attribute": func(m *mount, top string) {
			m.update(func(t *cowstore.Transaction) error { return t.SetAttributes(m.root+"/"+top+"/shot/scene", note) })
		},
		"directory-mode": func(m *mount, top string) {
			m.update(func(t *cowstore.Transaction) error {
				return t.SetAttributes(m.root+"/"+top+"/shot", cowstore.WithMode(0o700))
			})
		},
		"swap": func(m *mount, top string) {
			m.update(func(t *cowstore.Transaction) error {
				top := m.root + "/" + top
				return cmp.Or(t.Rename(top+"/shot", top+"/archive"), t.Rename(top+"/next", top+"/shot"))
			})
		},
		"paused-mount": func(m *mount, top string) {
			require.NoError(m.t, m.process.Process.Signal(syscall.SIGSTOP))
			defer func() { require.NoError(m.t, m.process.Process.Signal(syscall.SIGCONT)) }()
			m.putContent(top+"/shot/new", "new")
		},
	}
	for _, proxyCount := range []int{0, 1} {
		t.Run(fmt.Sprint(proxyCount, " proxies"), func(t *testing.T) {
			requireFUSE(t)
			options := clustertest.NewOptions()
			options.BlockServerCount, options.ProxyCount = 3, proxyCount
			m := startMount(t, clustertest.Start(t, options))
			for top := range changes {
				m.putContent(top+"/shot/scene", "first")
				m.putContent(top+"/next/scene", "the other")
			}
			actual := map[string]string{}
			// A paused mount gets no lease for a while, so it is the last.
			order := "version creation own-save own-rename attribute directory-mode swap paused-mount"
			for top := range strings.FieldsSeq(order) {
				var cached string
				m.waitUntilCached(func() { cached = m.describeShot(top) })
				changes[top](m, top)
				actual[top] = m.describeShot(top)
				require.NotEqual(t, cached, actual[top], top)
			}
			require.Positive(t, m.sumCatalogMetric(declinePattern))
			peer := m.startPeer()
			for top, description := range actual {
				require.Equal(t, peer.describeShot(top), description, top)
			}
		})
	}
}

// The lookups that the cache answers must not erase the quota that the open has learned.
func TestQuotaOfAFileInACachedDirectory(t *testing.T) {
	m := startMount(t, startCluster(t))
	m.putContent("scene", "first")
	m.cluster.MustRun(t, "quota", "set", m.root, "1MiB")
	statScene := func() {
		_, err := os.Stat(m.getPath("scene"))
		require.NoError(t, err)
	}
	m.waitUntilCached(statScene)
	file := m.openFile("scene", os.O_WRONLY)
	m.waitUntilCached(statScene)
	_, err := file.WriteAt([]byte("beyond the quota"), 2<<20)
	require.ErrorIs(t, err, syscall.EDQUOT)
}

func TestLongListingOfANestedDirectoryIsCached(t *testing.T) {
	const directory, fileCount = "shows/pilot/sequence/shot/render/v001", 100
	m := startMount(t, startCluster(t))
	m.update(func(transaction *cowstore.Transaction) (err error) {
		for index := 0; index < fileCount && err == nil; index++ {
			_, err = transaction.Create(t.Context(), fmt.Sprint(m.root, "/", directory, "/", index))
		}
		return err
	})
	m.waitUntilCached(func() {
		require.Equal(t, strconv.Itoa(fileCount+1), m.runScript("ls -l "+directory+" | wc -l"))
	})
}

// A pause of the machine can end a lease, and so cost some lookups.
func TestMountKeepsTheDirectoryThatItChanges(t *testing.T) {
	const fileCount = 20
	m, roundCount := startMount(t, startCluster(t)), 0
	waitUntil(t, func() bool {
		roundCount++
		readCount := m.sumCatalogMetric(namespaceReadPattern)
		for index := range fileCount {
			name := fmt.Sprint("file-", roundCount, "-", index)
			m.writeFile(name, "content")
			require.NoError(t, os.Chmod(m.getPath(name), 0o600))
			require.NoError(t, os.Rename(m.getPath(name), m.getPath(name+".done")))
			info, err := os.Stat(m.getPath(name + ".done"))
			require.NoError(t, err)
			require.Equal(t, "-rw------- 7", fmt.Sprint(info.Mode(), info.Size()))
			require.NoError(t, os.Remove(m.getPath(name+".done")))
		}
		require.Empty(t, m.findNames("*"))
		return m.sumCatalogMetric(namespaceReadPattern)-readCount < fileCount/2
	})
}

// The program's lookups name no ancestor, so only the directory's own copy tells of its new mode.
func TestSearchOfACachedWorkingDirectoryFollowsItsMode(t *testing.T) {
	m := startMount(t, startCluster(t))
	peer := m.startPeer()
	m.putContent("shot/scene", "content")
	m.waitUntilCached(func() { m.describeShot(".") })
	require.Equal(t, "OK\nEACCES", m.runWithoutOverride(`
os.chdir("shot")
print_errno(os.stat, "scene")
os.chmod("`+peer.getPath("shot")+`", 0o600)
print_errno(os.stat, "scene")`))
}
