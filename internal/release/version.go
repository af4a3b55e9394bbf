// Package release identifies the running build.
package release

import "runtime/debug"

// GetVersion returns the module version that `go install` or `go build` recorded.
func GetVersion() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		return build.Main.Version
	}
	return "unknown"
}
