package provision

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/timbrel-animation/cowstore/internal/network/config"
)

const cleanInventory = `catalog c1 10.0.0.1 r1
block-server b1 10.0.1.1 r1 /srv/a /srv/b=18TB
block-server b2 store2.example:7411 r2 /srv/a
proxy p1 fd00::1 r2
`

func TestInventoryIsReadAsPeopleSaveIt(t *testing.T) {
	readEntries := func(text string) []*inventoryEntry {
		entries, err := readInventory(strings.NewReader(text))
		require.NoError(t, err)
		for _, entry := range entries {
			entry.lineNumber = 0
		}
		return entries
	}
	replaceText := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(cleanInventory) }
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanInventory)
	require.NoError(t, err)
	for _, text := range []string{
		"\ufeff" + strings.TrimSpace(replaceText("\n", "\r\n")), utf16, replaceText("\n", "\r"),
		replaceText(" ", "\t \u00a0", "\n", " # it's new\n\n  "), replaceText("block-server", "Block_Server"),
		"Role;Name;Host;Rack;Stores\n" + replaceText(" ", ";", "\n", ";;\n"),
		`"` + strings.TrimSuffix(replaceText(" ", `","`, "\n", "\"\n\""), `"`),
		replaceText("fd00::1", "[fd00::1]", "10.0.0.1", "10.0.0.1:7400"),
	} {
		require.Equal(t, readEntries(cleanInventory), readEntries(text), "%q", text)
	}
}

func TestInventoryNamesTheLineOfEachMistakeAndCreatesNothing(t *testing.T) {
	mistakes := [][2]string{
		{"storage b3 10.0.1.3 r1 /srv/a", `line 5: role="storage"`},
		{"block-server b4", "line 6: expected ROLE"},
		{"block-server b5 10.0.1.500 r1 /srv/a", "line 7: address="},
		{"block-server B1 10.0.1.6 r1 /srv/a", "line 8: name=B1 is already on line 2"},
		{"block-server b7 10.0.1.1 r1 /srv/c", "line 9: address=10.0.1.1:7410 is already on line 2"},
		{"block-server b8 10.0.1.1:7411 r2 /srv/c", `line 10: host=10.0.1.1 has rack="r2"`},
		{"block-server b9 10.0.1.1:7412 r1 /srv/a/", `line 11: store "/srv/a/" of this host is already on line 2`},
		{"block-server b10 10.0.1.10 R1 /srv/a", `line 12: rack="R1" differs only in letter case`},
		{"block-server b11 10.0.1.11 /srv/a", "line 13: block server b11 has no rack"},
		{"block-server b12 10.0.1.12 r1", "line 14: block server b12 has no store"},
		{"block-server b13 10.0.1.13 r1 /srv/disk 1", "line 15: of the stores"},
		{"block-server b14 10.0.1.14 r1 /srv/a=18", "line 16: capacity=18"},
		{"block-server b15 10.0.1.15 r1 /srv/disk*", `line 17: store "/srv/disk*" is a pattern`},
		{"proxy p2 10.0.3.2 r1 /srv/a", `line 18: "/srv/a" follows the rack`},
		{"proxy p3 10.0.3.3:74200 r1", "line 19: address="},
		{"proxy ../p4 10.0.3.4 r1", "line 20: name="},
		{"proxy p5 10.0.3.5 “r1”", "line 21: "},
		{"proxy p6 r1", "line 22: the host or the rack is missing"},
		{"role rack host name", `line 23: role="role"`},
		{`block-server,b16,10.0.1.16,r1,"/srv/a, /srv/b"`, `line 24: store "/srv/a, /srv/b" has several directories`},
		{"block-server b17 10.0.1.17 r1 /srv/a#new", `line 25: store "/srv/a#new" has a '#'`},
	}
	text, directory := cleanInventory, filepath.Join(t.TempDir(), "studio")
	for _, mistake := range mistakes {
		text += mistake[0] + "\n"
	}
	_, _, err := ApplyInventory(directory, strings.NewReader(text), InventoryOptions{})
	var invalid *InventoryError
	require.ErrorAs(t, err, &invalid)
	require.Len(t, invalid.Mistakes, len(mistakes))
	for index, mistake := range mistakes {
		require.Contains(t, invalid.Mistakes[index], mistake[1])
	}
	require.NoDirExists(t, directory)
}

func TestInventoryAddsOnlyTheNewNodes(t *testing.T) {
	directory := t.TempDir()
	applyText := func(text string) ([]string, error) {
		_, names, err := ApplyInventory(directory, strings.NewReader(text), InventoryOptions{HasPublicMetrics: true})
		return names, err
	}
	names, err := applyText(cleanInventory)
	require.NoError(t, err)
	require.Equal(t, []string{"c1", "b1", "b2", "p1"}, names)
	server, err := config.LoadBlockServer(GetNodeConfigPath(directory, "b1"))
	require.NoError(t, err)
	require.Equal(t, []string{"10.0.1.1:7410", ":9410", "10.0.1.1", "r1"},
		[]string{server.Address, server.MetricsAddress, server.Machine, server.Rack})
	require.Equal(t, []config.Store{{Directory: "/srv/a"}, {Directory: "/srv/b", Capacity: 18e12}}, server.Stores)
	catalog, err := config.LoadCatalog(GetNodeConfigPath(directory, "c1"))
	require.NoError(t, err)
	require.Equal(t, "r1", catalog.Rack)

	names, err = applyText(cleanInventory + "block-server b3 10.0.1.3 r3 /srv/a")
	require.NoError(t, err)
	require.Equal(t, []string{"b3"}, names)
	for text, expected := range map[string]string{
		"block-server b1 10.0.1.1 r2 /srv/a": "was created with",
		"block-server b4 10.0.1.4 /srv/a":    "--rack is required",
		"catalog c2 10.0.0.2 r2":             "cowstore init catalog",
	} {
		_, err = applyText(text)
		require.ErrorContains(t, err, expected)
	}
}
