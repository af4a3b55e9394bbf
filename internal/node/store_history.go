package node

import (
	"encoding/json"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/network/config"

	"github.com/google/renameio/v2"
	"github.com/moby/sys/mountinfo"
)

const (
	historyFileName     = "HISTORY"
	mountPointsFileName = "MOUNT_POINTS"
	maxBootIDCount      = 64
)

// storeHistory is a file in each store's directory. It only prevents operators' mistakes, so a store works without it.
type storeHistory struct {
	// BootIDs are the store's latest boot IDs, oldest first.
	BootIDs []uint64 `json:"boot_ids"`
	// MountPoints has the mount point of each store directory of the server, since an absent store cannot report its own.
	MountPoints map[string]string `json:"mount_points"`
}

func loadHistory(directory string) storeHistory {
	return loadHistoryFile(filepath.Join(directory, historyFileName))
}

func loadHistoryFile(path string) (history storeHistory) {
	content, err := os.ReadFile(path)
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
	saveHistory(filepath.Join(directory, historyFileName), storeHistory{append(earlier, bootID), mountPoints})
	return earlier
}

func saveHistory(path string, history storeHistory) {
	content, err := json.Marshal(history)
	if err == nil {
		err = renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)))
	}
	if err != nil {
		slog.Warn("save the store's history", "path", path, "error", err)
	}
}

// loadServerMountPoints reads the record beside the configuration, which remains if no disk is mounted.
func loadServerMountPoints(node config.BlockServer) map[string]string {
	return loadHistoryFile(filepath.Join(node.ConfigDirectory, mountPointsFileName)).MountPoints
}

// saveServerMountPoints omits the stores that share the configuration's file system.
func saveServerMountPoints(node config.BlockServer, mountPoints map[string]string) {
	ownMountPoint, others := findMountPoint(node.ConfigDirectory), maps.Clone(mountPoints)
	maps.DeleteFunc(others, func(_, mountPoint string) bool { return mountPoint == ownMountPoint })
	if node.ConfigDirectory != "" && !maps.Equal(others, loadServerMountPoints(node)) {
		saveHistory(filepath.Join(node.ConfigDirectory, mountPointsFileName), storeHistory{MountPoints: others})
	}
}

// mergeMountPoints returns the recorded mount point of each of the configured directories that has one.
func mergeMountPoints(node config.BlockServer, surveys []storeSurvey) map[string]string {
	recorded, mountPoints := map[string]string{}, map[string]string{}
	maps.Copy(recorded, loadServerMountPoints(node))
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
