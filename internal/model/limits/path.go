package limits

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// maxReadPathLength leaves room in a message for a page of a listing and its token.
const maxReadPathLength = 4 << 20

// MaxListedDepth bounds the paths of deleted entries in a listing of versions: a deeper file is listed at the path of
// an ancestor that is deeper too. Renames move deleted entries without measuring them, so they can nest without end.
const MaxListedDepth = 16 * MaxPathDepth

// SplitPath validates path (absolute, and UTF-8 without NUL) and returns its components, without empty ones and ".".
// It refuses "..", whose meaning after a symlink would differ between the catalog and a mounted file system.
func SplitPath(path string) ([]string, error) {
	names, err := SplitLongPath(path)
	if err := cmp.Or(CheckPath(path, names), err); err != nil {
		return nil, err
	}
	return names, nil
}

// CheckPath applies MaxPathLength and MaxPathDepth to a path and its components.
func CheckPath(path string, names []string) error {
	return cmp.Or(Check("path length in bytes", len(path), MaxPathLength), Check("path depth", len(names), MaxPathDepth))
}

// SplitLongPath is SplitPath for reads, without CheckPath: renames in v0.1.0 could create paths above those limits.
func SplitLongPath(path string) ([]string, error) {
	if len(path) > maxReadPathLength {
		return nil, CheckPath(path, nil)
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
	if err := Check("file name length in bytes", longestName, MaxNameLength); err != nil {
		return nil, err
	}
	return names, nil
}

// JoinPath is the inverse of SplitPath.
func JoinPath(names []string) string {
	const usualLength = 256
	path := make([]byte, 0, usualLength)
	for _, name := range names {
		path = append(append(path, '/'), name...)
	}
	return cmp.Or(string(path), "/")
}

// CleanPath validates path and returns its canonical form.
func CleanPath(path string) (string, error) {
	if isShortAndCanonical(path) {
		return path, nil
	}
	names, err := SplitPath(path)
	if err != nil {
		return "", err
	}
	return JoinPath(names), nil
}

// isShortAndCanonical accepts most of the paths that CleanPath leaves as they are. Their length excludes every limit.
func isShortAndCanonical(path string) bool {
	return len(path) <= min(MaxNameLength, MaxPathDepth) && strings.HasPrefix(path, "/") &&
		!strings.HasSuffix(path, "/") && !strings.Contains(path, "//") && !strings.Contains(path, "/.") &&
		!strings.ContainsRune(path, 0) && utf8.ValidString(path)
}

// ContainsPath reports whether path is ancestor or is below it. Both are canonical.
func ContainsPath(ancestor, path string) bool {
	remainder, ok := strings.CutPrefix(path, ancestor)
	return ok && (remainder == "" || remainder[0] == '/' || ancestor == "/")
}

// CheckSnapshotName requires a valid file name.
func CheckSnapshotName(name string) error {
	if names, err := SplitPath("/" + name); err != nil || len(names) != 1 || names[0] != name {
		return errcode.InvalidArgument.Errorf("snapshot name %q is invalid: expected a file name of 1 to %d bytes of "+
			`UTF-8, without "/" and NUL, other than "." and ".."`, name, MaxNameLength)
	}
	return nil
}
