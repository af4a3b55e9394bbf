package limits

import "path"

// Limits on mirrors.
const (
	MaxMirrors = 256
	// MaxOperationsPerMirrorCommit admits the largest commit of a source, with the times of the directories it touches.
	MaxOperationsPerMirrorCommit = 32_768
	// MaxSnapshotsPerMirrorCommit bounds each list of snapshots in a commit.
	MaxSnapshotsPerMirrorCommit = 256
	MaxMirrorTasks              = 1 << 20
)

// FindCommonAncestor returns the longest path that contains two canonical absolute paths.
func FindCommonAncestor(first, second string) string {
	for !ContainsPath(first, second) && first != "/" {
		first = path.Dir(first)
	}
	return first
}
