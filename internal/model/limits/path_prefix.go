package limits

import (
	"cmp"
	"strings"
)

// ReplacePathPrefix returns path with the directory oldPrefix replaced by newPrefix. It returns path if that is not at
// or below oldPrefix, or oldPrefix is empty. The prefixes are canonical, and the remainder of path is kept as it is.
func ReplacePathPrefix(path, oldPrefix, newPrefix string) string {
	if oldPrefix == "" || oldPrefix == newPrefix || !ContainsPath(oldPrefix, path) {
		return path
	}
	remainder := strings.TrimPrefix(path, strings.TrimSuffix(oldPrefix, "/"))
	return cmp.Or(strings.TrimSuffix(newPrefix, "/")+remainder, "/")
}
