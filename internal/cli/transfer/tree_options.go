package transfer

import (
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// TreeOptions apply to PutTree and GetTree.
type TreeOptions struct {
	// Exclude has patterns of path.Match. One without a slash matches a name at any depth, and one with a slash a path
	// relative to the root. A trailing slash matches only directories.
	Exclude []string
	// IsDryRun compares both sides, lists what differs in Summary.Paths, and changes nothing.
	IsDryRun bool
}

func (o TreeOptions) validate() error {
	for _, pattern := range o.Exclude {
		if _, err := matchName(pattern, ""); err != nil || strings.Contains(pattern, "**") {
			return errcode.InvalidArgument.Errorf("exclusion pattern %q is invalid: use *, ? and [a-z] within names", pattern)
		}
	}
	return nil
}

// isExcluded reports whether a pattern matches the entry at localPath, which is below localRoot.
func (o TreeOptions) isExcluded(localRoot, localPath string, isDirectory bool) bool {
	return slices.ContainsFunc(o.Exclude, func(pattern string) bool {
		pattern, needsDirectory := strings.CutSuffix(pattern, "/")
		subject := filepath.Base(localPath)
		if strings.Contains(pattern, "/") {
			pattern = strings.TrimPrefix(path.Clean(pattern), "/")
			subject, _ = filepath.Rel(localRoot, localPath)
		}
		isMatch, _ := matchName(pattern, subject)
		return isMatch && (isDirectory || !needsDirectory)
	})
}

var negationReplacer = strings.NewReplacer(`\\`, `\\`, `\[`, `\[`, "[!", "[^")

// matchName is path.Match that also negates a class by an exclamation mark, as a shell does.
func matchName(pattern, name string) (bool, error) {
	return path.Match(negationReplacer.Replace(pattern), name)
}
