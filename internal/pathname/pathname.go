// Package pathname validates the paths of the store: absolute, UTF-8 without NUL, and compared byte by byte.
package pathname

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/timbrel-animation/cowstore/internal/errcode"
	"github.com/timbrel-animation/cowstore/internal/limits"
)

// Split validates path and returns its components, without empty ones and ".". The root has none.
// It refuses "..", whose meaning after a symlink would differ between the catalog and a mounted file system.
func Split(path string) ([]string, error) {
	if err := limits.Check("path length in bytes", len(path), limits.MaxPathLength); err != nil {
		return nil, err
	}
	if !strings.HasPrefix(path, "/") {
		return nil, errcode.InvalidArgument.Errorf("path %q is not absolute: start it with /", path)
	}
	if !utf8.ValidString(path) || strings.ContainsRune(path, 0) {
		return nil, errcode.InvalidArgument.Errorf("path %q must be UTF-8 without NUL", path)
	}
	names := slices.DeleteFunc(strings.Split(path[1:], "/"), func(name string) bool { return name == "" || name == "." })
	longestName := 0
	for _, name := range names {
		if name == ".." {
			return nil, errcode.InvalidArgument.Errorf("path %q contains \"..\": name the directory itself", path)
		}
		longestName = max(longestName, len(name))
	}
	if err := cmp.Or(
		limits.Check("file name length in bytes", longestName, limits.MaxNameLength),
		limits.Check("path depth", len(names), limits.MaxPathDepth),
	); err != nil {
		return nil, err
	}
	return names, nil
}

// Join is the inverse of Split.
func Join(names []string) string { return "/" + strings.Join(names, "/") }

// Clean validates path and returns its canonical form.
func Clean(path string) (string, error) {
	names, err := Split(path)
	if err != nil {
		return "", err
	}
	return Join(names), nil
}

// Contains reports whether path is ancestor or is below it. Both are canonical.
func Contains(ancestor, path string) bool {
	remainder, ok := strings.CutPrefix(path, ancestor)
	return ok && (remainder == "" || remainder[0] == '/' || ancestor == "/")
}
