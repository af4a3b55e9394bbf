// Package architecture tests the import graph against docs/internals/architecture.md.
package architecture

import (
	"go/build"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	repositoryRoot = "../.."
	modulePath     = "github.com/timbrel-animation/cowstore"
	libraryName    = "cowstore"
	pebblePath     = "github.com/cockroachdb/pebble"
	raftPath       = "go.etcd.io/raft"
)

var (
	quotedName = regexp.MustCompile("`([a-z/]+)`")
	// testSupportName matches the packages that only tests import. They belong to no layer.
	testSupportName = regexp.MustCompile(`^test|test$`)
)

func TestGroupsImportOnlyLowerRows(t *testing.T) {
	graph, rowIndexes := loadImportGraph(t), readGroupTable(t)
	groups := map[string]bool{}
	for name, imports := range graph {
		if testSupportName.MatchString(name) {
			continue
		}
		group := getGroup(name)
		groups[group] = true
		for _, imported := range imports {
			if _, isLocal := graph[imported]; !isLocal {
				continue
			}
			require.NotRegexp(t, testSupportName, imported, "%s imports test support", name)
			if getGroup(imported) != group {
				require.Less(t, rowIndexes[group], rowIndexes[getGroup(imported)],
					"%s imports %s, which is not in a lower row of docs/internals/architecture.md", name, imported)
			}
		}
	}
	require.Equal(t, slices.Sorted(maps.Keys(groups)), slices.Sorted(maps.Keys(rowIndexes)))
}

func TestClientLibraryImportsNoServerLibraries(t *testing.T) {
	requireIndependence(t, libraryName, pebblePath, raftPath, "github.com/hanwen/go-fuse", "github.com/prometheus")
}

func TestOnlyTheCombinerJoinsCatalogAndClient(t *testing.T) {
	for name, imports := range loadImportGraph(t) {
		if getGroup(name) == "catalog" && name != "catalog/combiner" && !testSupportName.MatchString(name) {
			for _, imported := range imports {
				require.NotEqual(t, "client", getGroup(imported), "%s imports %s", name, imported)
			}
		}
	}
}

func getGroup(packageName string) string {
	group, _, _ := strings.Cut(packageName, "/")
	return group
}

// requireIndependence fails if the package root depends, directly or not, on a package at or below one of forbidden.
func requireIndependence(t *testing.T, root string, forbidden ...string) {
	graph := loadImportGraph(t)
	require.NotEmpty(t, graph[root])
	for reached, index := []string{root}, 0; index < len(reached); index++ {
		for _, imported := range graph[reached[index]] {
			for _, prefix := range forbidden {
				require.False(t, strings.HasPrefix(imported+"/", prefix+"/"),
					"%s depends on %s through %s", root, imported, reached[index])
			}
			if !slices.Contains(reached, imported) {
				reached = append(reached, imported)
			}
		}
	}
}

// loadImportGraph maps each package of the product to its imports, without tests and the standard library.
func loadImportGraph(t *testing.T) map[string][]string {
	directories := []string{".", "cmd/cowstore"}
	require.NoError(t,
		fs.WalkDir(os.DirFS(repositoryRoot), "internal", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				directories = append(directories, name)
			}
			return err
		}))
	graph := map[string][]string{}
	for _, directory := range directories {
		loaded, err := build.ImportDir(path.Join(repositoryRoot, directory), 0)
		if len(loaded.GoFiles) == 0 {
			continue
		}
		require.NoError(t, err)
		var imports []string
		for _, importPath := range loaded.Imports {
			if isStandard := !strings.Contains(importPath, "."); !isStandard {
				imports = append(imports, shortenImportPath(importPath))
			}
		}
		graph[shortenImportPath(path.Join(modulePath, directory))] = imports
	}
	return graph
}

// shortenImportPath returns the name that the package table uses.
func shortenImportPath(importPath string) string {
	if importPath == modulePath {
		return libraryName
	}
	return strings.TrimPrefix(strings.TrimPrefix(importPath, modulePath+"/"), "internal/")
}

// readGroupTable maps each group in the first column of the table to the index of its row.
func readGroupTable(t *testing.T) map[string]int {
	document, err := os.ReadFile(path.Join(repositoryRoot, "docs/internals/architecture.md"))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(document), "## Packages")
	rowIndexes := map[string]int{}
	for rowIndex, line := range strings.Split(section, "\n") {
		if strings.HasPrefix(line, "|") {
			for _, match := range quotedName.FindAllStringSubmatch(strings.Split(line, "|")[1], -1) {
				rowIndexes[match[1]] = rowIndex
			}
		}
	}
	return rowIndexes
}
