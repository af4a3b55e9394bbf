// Package release identifies the running build.
package release

import (
	_ "embed"
	"fmt"
	"runtime/debug"
	"strings"
)

// versionFile holds the number of the latest release. pyproject.toml and scripts/release.sh read the same file.
//
//go:embed VERSION
var versionFile string

// GetVersion returns the release, such as "v1.2.3", followed by "+" and the commit if `go build` recorded one.
func GetVersion() string {
	version := "v" + strings.TrimSpace(versionFile)
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.12s", version, setting.Value)
			}
		}
	}
	return version
}
