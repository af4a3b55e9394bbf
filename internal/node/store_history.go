package node

import (
	"encoding/json"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"github.com/moby/sys/mountinfo"
)

const (
	historyFileName = "HISTORY"
	maxBootIDCount  = 64
)

// storeHistory is a file in each store's directory. It only prevents operators' mistakes, so a store works without it.
type storeHistory struct {
	// BootIDs are the store's latest boot IDs, oldest first.
	BootIDs []uint64 `json:"boot_ids"`
	// MountPoints has the mount point of each store directory of the server, since an absent store cannot report its own.
	MountPoints map[string]string `json:"mount_points"`
}

func loadHistory(directory string) (history storeHistory) {
	content, err := os.ReadFile(filepath.Join(directory, historyFileName))
	if err != nil || json.Unmarshal(content, &history) != nil {
		return storeHistory{}
	}
	return history
}

// isNewerThan reports whether the store has booted since other was copied from it.
func (h storeHistory) isNewerThan(other storeHistory) bool {
	if len(h.BootIDs) == 0 || len(other.BootIDs) == 0 {
		return len(h.BootIDs) > 0
	}
	return slices.Contains(h.BootIDs[:len(h.BootIDs)-1], other.BootIDs[len(other.BootIDs)-1])
}

// recordBoot saves the history of a claimed store, and returns its earlier boot IDs.
func recordBoot(directory string, bootID uint64, mountPoints map[string]string) []uint64 {
	earlier := loadHistory(directory).BootIDs
	earlier = earlier[max(0, len(earlier)-maxBootIDCount):]
	content, err := json.Marshal(storeHistory{append(earlier, bootID), mountPoints})
	if err == nil {
		err = renameio.WriteFile(filepath.Join(directory, historyFileName), content, 0o600, renameio.WithTempDir(directory))
	}
	if err != nil {
		slog.Warn("save the store's history", "directory", directory, "error", err)
	}
	return earlier
}

// mergeMountPoints returns the recorded mount point of each of the configured directories that has one.
func mergeMountPoints(surveys []storeSurvey) map[string]string {
	recorded, mountPoints := map[string]string{}, map[string]string{}
	for _, survey := range surveys {
		maps.Copy(recorded, survey.history.MountPoints)
	}
	for _, survey := range surveys {
		if mountPoint := recorded[survey.directory]; mountPoint != "" {
			mountPoints[survey.directory] = mountPoint
		}
	}
	return mountPoints
}

// findMountPoint returns the mount point of the file system that has directory, or "" if directory is inaccessible.
func findMountPoint(directory string) string {
	path, err := filepath.Abs(directory)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	for isMounted := false; err == nil; path = filepath.Dir(path) {
		if isMounted, err = mountinfo.Mounted(path); isMounted {
			return path
		}
	}
	return ""
}
