package access_test

import (
	"crypto/tls"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestInvalidInputHarmsNoNode(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	artist := addUser(t, cluster, "artist", "/")
	clientTLS, err := artist.Config.ClientTLS()
	require.NoError(t, err)
	random := rand.NewChaCha8([32]byte{})
	generateGarbage := func(size int) []byte {
		garbage := make([]byte, size)
		_, _ = random.Read(garbage)
		return garbage
	}
	for _, node := range listNodes(t, cluster) {
		for _, size := range []int{1, 64, 1 << 20} {
			sendGarbage := func(socket net.Conn, err error) {
				require.NoError(t, err)
				defer socket.Close()
				_, _ = socket.Write(generateGarbage(size)) // The node may close the connection first.
			}
			sendGarbage(net.Dial("tcp", node.Address))
			sendGarbage(net.Dial("tcp", node.MetricsAddress))
			sendGarbage(tls.Dial("tcp", node.Address, clientTLS))
		}
		for id := range uint16(256) {
			for _, body := range [][]byte{nil, generateGarbage(16)} {
				_, err := artist.Caller.Call(t.Context(), node.Address, &rpc.Descriptor{ID: id}, body, nil)
				require.NotErrorIs(t, err, errcode.NoResponse, "node=%s method id=%d", node.Name, id)
			}
		}
	}
	for _, path := range []string{
		"/" + strings.Repeat("a", limits.MaxNameLength+1), strings.Repeat("/a", limits.MaxPathDepth+1),
	} {
		require.Contains(t, cluster.Run(t, "mkdir", path).Stderr, "the limit is")
	}
	cluster.WaitUntilHealthy(t)
	artist.runCommand(0, "put", writeLocalFile(t, 1), "/scene")
	require.Contains(t, cluster.Run(t, "patch", "/scene", "--truncate", "2PiB").Stderr, "limit")
}

func TestBusyAndForeignDataDirectoriesAreRefusedUntouched(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.CatalogCount = 1
	cluster := clustertest.Start(t, options)
	cluster.MustRun(t, "put", writeLocalFile(t, 2), "/scene")
	// The first two nodes are the catalog replica and a block server.
	nodes := listNodes(t, cluster)[:2]
	for _, node := range nodes {
		require.Contains(t,
			cluster.MustFail(t, exitConflict, node.Role, "run", "--config", getNodeConfigPath(cluster, node)), "another process")
	}
	require.NoError(t, cluster.Down(t.Context()))

	foreign := clustertest.Start(t, options)
	require.NoError(t, foreign.Down(t.Context()))
	for index, foreignNode := range listNodes(t, foreign)[:2] {
		directory := nodes[index].DataDirectory
		expected := hashFiles(t, directory)
		require.NoError(t, os.RemoveAll(foreignNode.DataDirectory))
		require.NoError(t, os.Symlink(directory, foreignNode.DataDirectory))
		result := foreign.Run(t, foreignNode.Role, "run", "--config", getNodeConfigPath(foreign, foreignNode))
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stderr, "cluster")
		require.Equal(t, expected, hashFiles(t, directory), foreignNode.Role)
	}
	require.NoError(t, cluster.Up(t.Context()))
	cluster.MustRun(t, "verify", "--data")
}

// hashFiles maps the path of each file below directory to its checksum.
func hashFiles(t *testing.T, directory string) map[string]uint32 {
	checksums := map[string]uint32{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, path))
		checksums[path] = crc32.ChecksumIEEE(content)
		return err
	}))
	return checksums
}

func TestProfilesAreServedOnlyOnTheirOwnAddress(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	const name = "block-server-1"
	path := getNodeConfigPath(cluster, devcluster.Node{Name: name})
	server, err := config.LoadBlockServer(path)
	require.NoError(t, err)
	// The port is reserved for this node, so it is free on another loopback address.
	server.ProfileAddress = strings.Replace(server.MetricsAddress, "127.0.0.1", "127.0.0.2", 1)
	require.NoError(t, config.Save(path, server))
	require.NoError(t, cluster.KillNode(t.Context(), name))
	require.NoError(t, cluster.StartNode(t.Context(), name))
	for address, expectedStatus := range map[string]int{
		server.ProfileAddress: http.StatusOK, server.MetricsAddress: http.StatusNotFound,
	} {
		var response *http.Response
		testwait.Until(t, clustertest.Timeout, pollInterval, func() bool {
			response, err = http.Get("http://" + address + "/debug/pprof/")
			return err == nil && response.Body.Close() == nil
		}, func() any { return err })
		require.Equal(t, expectedStatus, response.StatusCode, address)
	}
}
