package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const nodeKeys = `format_version = 1
address = "127.0.0.1:7410"
token_key = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f"
catalogs = ["127.0.0.1:7400"]
cluster_id = "studio"
name = "b1"
role = "server"
key = """
secret
text"""
`

const blockServerText = nodeKeys + `machine = "m1"
cache_size = 65536

[[stores]]
directory = "data"
capacity = "4 MB"
`

func writeText(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

func TestLoadGivesTheSameResultForEachEncoding(t *testing.T) {
	path := writeText(t, blockServerText)
	expected, err := LoadBlockServer(path)
	require.NoError(t, err)
	require.Equal(t, []Store{{Directory: filepath.Join(filepath.Dir(path), "data"), Capacity: 4_000_000}}, expected.Stores)
	require.EqualValues(t, 65536, expected.CacheSize)
	require.Equal(t, expected.Address, expected.ListenAddress)
	require.NotContains(t, fmt.Sprintf("%+v", expected), "secret")

	for _, text := range []string{"\uFEFF" + blockServerText, strings.ReplaceAll(blockServerText, "\n", "\r\n")} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		actual, err := LoadBlockServer(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestSaveRoundTripsWithPrivateMode(t *testing.T) {
	path := writeText(t, blockServerText)
	expected, err := LoadBlockServer(path)
	require.NoError(t, err)
	require.NoError(t, Save(path, expected))

	actual, err := LoadBlockServer(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}

func TestLoadNamesTheInvalidKey(t *testing.T) {
	for _, test := range []struct{ old, new, expectedError string }{
		{"capacity", "capcity", `unknown key "stores.capcity"`},
		{"format_version = 1", "format_version = 2\nfuture = true", "format_version=2 is not supported"},
		{"format_version = 1", "", `"format_version" is missing`},
		{`"4 MB"`, `"large"`, "stores.capacity"},
		{"65536", "-1", "cache_size"},
		{":7400", "", `catalogs="127.0.0.1"`},
		{"1e1f", "", "token_key has 30 bytes"},
		{`"server"`, `"root"`, `role "root"`},
		{`machine = "m1"`, "", `"machine" is missing`},
		{"[[stores]]", "[[stores]]\ndirectory = \"data/\"\n[[stores]]", "listed twice"},
	} {
		_, err := LoadBlockServer(writeText(t, strings.Replace(blockServerText, test.old, test.new, 1)))
		require.ErrorContains(t, err, test.expectedError)
	}
}

func TestLoadCatalogRefusesMarkerInsideDataDirectory(t *testing.T) {
	_, err := LoadCatalog(writeText(t, nodeKeys+`data_directory = "data"
marker_directory = "data/markers"
members = [{name = "b1", address = "127.0.0.1:7410"}]`))
	require.ErrorContains(t, err, "outside data_directory")
}

func TestMissingCertificateDoesNotDisableTLS(t *testing.T) {
	_, err := Credentials{Name: "mira"}.ClientTLS()
	require.ErrorContains(t, err, `credentials of "mira"`)
}

func TestRelativeDirectoryStartsAtTheTargetOfALink(t *testing.T) {
	target, link := writeText(t, blockServerText), filepath.Join(t.TempDir(), "link.toml")
	require.NoError(t, os.Symlink(target, link))
	besideTarget, besideLink := filepath.Join(target, "../data"), filepath.Join(link, "../data")
	requireDirectory := func(expected string) {
		server, err := LoadBlockServer(link)
		require.NoError(t, err)
		require.Equal(t, expected, server.Stores[0].Directory)
	}
	requireDirectory(besideLink)
	require.NoError(t, os.Mkdir(besideTarget, 0o700))
	requireDirectory(besideTarget)
	require.NoError(t, os.Mkdir(besideLink, 0o700))
	requireDirectory(besideLink)
}

func TestNodeWithItsOwnHostNameListensOnEveryInterface(t *testing.T) {
	hosts := map[string]string{"own": "127.0.1.1", "127.0.1.1": "127.0.1.1", "localhost": "127.0.0.1", "b1": "10.0.0.1"}
	lookUpHost := func(host string) ([]string, error) { return []string{hosts[host]}, nil }
	require.Equal(t, ":1", chooseListenAddress("own:1", lookUpHost))
	for _, address := range []string{"127.0.1.1:1", "localhost:1", "b1:1"} {
		require.Equal(t, address, chooseListenAddress(address, lookUpHost))
	}
}
