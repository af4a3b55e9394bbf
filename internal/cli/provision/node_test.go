package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

func createTestCluster(t *testing.T, directory string, addresses ...string) (*Authority, error) {
	options := ClusterOptions{Insecure: true}
	for index, address := range addresses {
		options.Catalogs = append(options.Catalogs, NodeOptions{Name: fmt.Sprint("c", index+1), Address: address})
	}
	authority, err := CreateCluster(directory, options)
	if err == nil {
		require.NoError(t, authority.RemoveMarkers())
	}
	return authority, err
}

func TestInvalidCatalogAddressWritesNothing(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	for _, address := range []string{"0.0.0.0:1", "[::]:1", "127.0.1.256:1", "10.0.1:1", "host\r:1", "First.:01"} {
		_, err := createTestCluster(t, directory, "first:1", address)
		require.ErrorIs(t, err, errcode.InvalidArgument, address)
		require.NoDirExists(t, directory)
	}
}

func TestMistypedBlockServerIsRefused(t *testing.T) {
	directory := t.TempDir()
	authority, err := createTestCluster(t, directory, "127.0.0.1:7400")
	require.NoError(t, err)
	addServer := func(name, address, rack string, capacity config.Size) error {
		return authority.AddBlockServer(NodeOptions{Name: name, Address: address}, config.BlockServer{
			Machine: name, Rack: rack, Stores: []config.Store{{Directory: "data", Capacity: capacity}},
		})
	}
	require.NoError(t, addServer("b1", "127.0.1.1:7410", "rack1", 0))
	for expected, err := range map[string]error{
		"that of node b1":            addServer("b2", "[::ffff:127.0.1.1]:7410", "rack1", 0),
		"that of catalog replica c1": addServer("b2", "127.0.0.1:7400", "rack1", 0),
		"one machine":                addServer("b2", "0.0.0.0:7410", "rack1", 0),
		"valid IP address":           addServer("b2", "127.0.1.256:7410", "rack1", 0),
		"capacity=18 bytes":          addServer("b2", "127.0.1.2:7410", "rack1", 18),
		`rack="rack1\r"`:             addServer("b2", "127.0.1.2:7410", "rack1\r", 0),
		`rack="rack1 # spare"`:       addServer("b2", "127.0.1.2:7410", "rack1 # spare", 0),
		`machine="B1"`:               addServer("B1", "127.0.1.2:7410", "rack1", 0),
	} {
		require.ErrorIs(t, err, errcode.InvalidArgument, expected)
		require.ErrorContains(t, err, expected)
	}
	require.ErrorContains(t, authority.AddCatalog(NodeOptions{Name: "c2", Address: "127.0.1.1:7410"}), "that of node b1")

	require.NoError(t, os.RemoveAll(filepath.Join(directory, "b1")))
	require.ErrorContains(t, addServer("b2", "127.0.1.2:7410", "Rack1", 0), "letter case")
	require.NoError(t, addServer("b2", "127.0.1.1:7410", "rack1", 0), "a replacement at a deployed server's address")
}

func TestListenAddressesAreValidated(t *testing.T) {
	directory := t.TempDir()
	authority, err := createTestCluster(t, directory, "127.0.0.1:7400")
	require.NoError(t, err)
	addServer := func(options NodeOptions) error {
		defer os.RemoveAll(filepath.Join(directory, "b1"))
		options.Name, options.Address = "b1", "127.0.1.1:7410"
		return authority.AddBlockServer(options,
			config.BlockServer{Machine: "b1", Stores: []config.Store{{Directory: "data"}}})
	}
	for _, address := range []string{"127.0.0.1:9410\r", ":94100", ":-1", "host\r:9410", "127.0.0.256:9410", "9410"} {
		require.ErrorContains(t, addServer(NodeOptions{ListenAddress: address}), "listen_address=", address)
		require.ErrorContains(t, addServer(NodeOptions{MetricsAddress: address}), "metrics_address=", address)
	}
	for _, address := range []string{"", ":0", "0.0.0.0:9410", "[::]:9410", "[fe80::1%eth0]:9410", "b1.example:65535"} {
		require.NoError(t, addServer(NodeOptions{ListenAddress: address}), address)
		require.NoError(t, addServer(NodeOptions{MetricsAddress: address}), address)
	}
}

func TestNameIsIssuedAgainOnlyForItsOwnAddress(t *testing.T) {
	directory := t.TempDir()
	authority, err := createTestCluster(t, directory, "127.0.0.1:7400")
	require.NoError(t, err)
	deployServer := func(address string) error {
		defer os.RemoveAll(filepath.Join(directory, "b1"))
		return authority.AddBlockServer(NodeOptions{Name: "b1", Address: address},
			config.BlockServer{Machine: "b1", Stores: []config.Store{{Directory: "data"}}})
	}
	require.NoError(t, deployServer("127.0.1.1:7410"))
	require.ErrorContains(t, deployServer("127.0.1.2:7410"), "was issued for address=127.0.1.1:7410")
	require.NoError(t, deployServer("127.0.1.1:7410"))
}

func TestLostReplicaConfigurationIsIssuedAgain(t *testing.T) {
	directory, replica := t.TempDir(), NodeOptions{Name: "c1", Address: "127.0.0.1:7400"}
	authority, err := createTestCluster(t, directory, replica.Address)
	require.NoError(t, err)
	require.Error(t, authority.AddCatalog(replica))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "c1")))
	require.NoError(t, authority.AddCatalog(replica))
	issued, err := config.LoadCatalog(GetNodeConfigPath(directory, "c1"))
	require.NoError(t, err)
	require.Len(t, issued.Members, 1)
	require.NoDirExists(t, issued.DataDirectory)
}
