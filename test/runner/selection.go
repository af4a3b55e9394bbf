package main

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// buildTags enables test/history and test/bugs.
const buildTags = "-tags=bugs"

// selection says what a run checks.
type selection struct {
	// packages are directories relative to the repository's root, such as "." and "./test/cli".
	packages []string
	// isComplete adds the race detector, and the lint of the module in bench.
	isComplete          bool
	hasPython, hasShell bool
}

// selectChecks selects everything unless baseCommit or patterns is given.
func selectChecks(baseCommit string, patterns []string) (selection, error) {
	if len(patterns) > 0 {
		packages, err := listPackages(patterns...)
		return selection{packages: packages}, err
	}
	packages, err := listPackages("./...")
	if err != nil || baseCommit == "" {
		return selection{packages, true, true, true}, err
	}
	changedPaths, err := readOutput("git", "diff", "--name-only", "--no-renames", "--merge-base", baseCommit)
	if err != nil {
		return selection{}, err
	}
	newPaths, err := readOutput("git", "ls-files", "--others", "--exclude-standard")
	return selectChanged(packages, append(changedPaths, newPaths...)), err
}

func listPackages(patterns ...string) (packages []string, err error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	directories, err := readOutput(append([]string{"go", "list", buildTags, "-f", "{{.Dir}}"}, patterns...)...)
	for _, directory := range directories {
		relative, err := filepath.Rel(root, directory)
		if err != nil || !filepath.IsLocal(relative) {
			return nil, fmt.Errorf("package directory %s is not in %s", directory, root)
		}
		packages = append(packages, formatPackage(relative))
	}
	return packages, err
}

func formatPackage(directory string) string { return strings.TrimSuffix("./"+directory, "/.") }

// selectChanged gives each path to the nearest package at or above it. The root package has only its own Go files.
func selectChanged(packages, changedPaths []string) (selected selection) {
	for _, changed := range changedPaths {
		selected.hasPython = selected.hasPython || path.Ext(changed) == ".py" || changed == "pyproject.toml"
		selected.hasShell = selected.hasShell || isShellScript(changed)
		directory := path.Dir(changed)
		for directory != "." && !slices.Contains(packages, formatPackage(directory)) {
			directory = path.Dir(directory)
		}
		if directory != "." || path.Dir(changed) == "." && path.Ext(changed) == ".go" {
			selected.packages = append(selected.packages, formatPackage(directory))
		}
	}
	slices.Sort(selected.packages)
	selected.packages = slices.Compact(selected.packages)
	return selected
}

func isShellScript(name string) bool {
	return path.Ext(name) == ".sh" || path.Ext(name) == ".bash" || name == ".ci/run"
}
