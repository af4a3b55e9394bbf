package limits

import (
	"strconv"
	"strings"
)

// inodePathPrefix begins an inode path, such as "inode:12/name", which starts at an inode and not at the root.
const inodePathPrefix = "inode:"

// JoinInodePath returns the inode path of relativePath below inode.
func JoinInodePath(inode uint64, relativePath string) string {
	return inodePathPrefix + strconv.FormatUint(inode, 10) + "/" + relativePath
}

// CutInodePath returns the inode at which path starts, and the remainder as an absolute path. For any other path than
// an inode path, it returns 0 and path.
func CutInodePath(path string) (inode uint64, remainder string) {
	text, ok := strings.CutPrefix(path, inodePathPrefix)
	if !ok {
		return 0, path
	}
	number, remainder, _ := strings.Cut(text, "/")
	inode, err := strconv.ParseUint(number, 10, 64)
	if err != nil || inode == 0 {
		return 0, path
	}
	return inode, "/" + remainder
}

// IsInodePath reports whether path starts at an inode.
func IsInodePath(path string) bool {
	inode, _ := CutInodePath(path)
	return inode != 0
}

// CleanEntryPath is CleanPath that also accepts an inode path.
func CleanEntryPath(path string) (string, error) { return cleanEntryPath(path, SplitPath) }

// CleanReadPath is CleanEntryPath with the limits of SplitLongPath.
func CleanReadPath(path string) (string, error) { return cleanEntryPath(path, SplitLongPath) }

func cleanEntryPath(path string, splitPath func(string) ([]string, error)) (string, error) {
	inode, remainder := CutInodePath(path)
	names, err := splitPath(remainder)
	switch {
	case err != nil:
		return "", err
	case inode == 0:
		return JoinPath(names), nil
	}
	return JoinInodePath(inode, strings.Join(names, "/")), nil
}
