package nemesis

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// corruptedByteCount is the number of bytes that CorruptFiles tries to change.
const corruptedByteCount = 20

// Damage changes the stored state of a node that is killed or paused.
type Damage func(devcluster.Node) error

// EraseDisk gives the node an empty disk.
func EraseDisk(node devcluster.Node) error { return os.RemoveAll(node.DataDirectory) }

func getCopyDirectory(node devcluster.Node) string { return node.DataDirectory + ".old" }

// CopyDisk saves the node's disk for RestoreDisk.
func CopyDisk(node devcluster.Node) error {
	return os.CopyFS(getCopyDirectory(node), os.DirFS(node.DataDirectory))
}

// RestoreDisk gives the node the disk that CopyDisk saved.
func RestoreDisk(node devcluster.Node) error {
	return errors.Join(EraseDisk(node), os.Rename(getCopyDirectory(node), node.DataDirectory))
}

// RemoveMarker deletes a catalog replica's restart marker, as a reboot does.
func RemoveMarker(node devcluster.Node) error {
	if node.Role != devcluster.RoleCatalog {
		return nil
	}
	clusterDirectory := filepath.Dir(filepath.Dir(node.DataDirectory))
	replica, err := config.LoadCatalog(provision.GetNodeConfigPath(clusterDirectory, node.Name))
	if err != nil {
		return err
	}
	err = os.Remove(
		filepath.Join(replica.MarkerDirectory, raftlog.NewOwner(replica.ClusterID, node.Name).FormatMarkerName()))
	if errors.Is(err, fs.ErrNotExist) {
		// The replica was killed before it had recovered from the previous reboot.
		return nil
	}
	return err
}

// RemoveIndex deletes a block server's index and keeps its segments.
func RemoveIndex(node devcluster.Node) error {
	return os.RemoveAll(filepath.Join(node.DataDirectory, "index"))
}

// CorruptFiles returns a Damage that changes random bytes of the files that match pattern in the data directory.
func CorruptFiles(pattern string, random *rand.Rand) Damage {
	return func(node devcluster.Node) error {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
		for count := 0; err == nil && len(paths) > 0 && count < corruptedByteCount; count++ {
			err = corruptByte(paths[random.IntN(len(paths))], random.Float64(), random.IntN(2) == 0)
		}
		return err
	}
}

// corruptByte inverts the first nonzero byte after the given fraction of the file,
// because most of it may be holes or preallocated. With evictsPage, it asks the kernel to drop the cached page.
func corruptByte(path string, fraction float64, evictsPage bool) error {
	content, err := os.ReadFile(path)
	start := int(fraction * float64(len(content)))
	distance := slices.IndexFunc(content[start:], func(value byte) bool { return value != 0 })
	if distance < 0 {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	offset, pageSize := int64(start+distance), int64(os.Getpagesize())
	_, err = file.WriteAt([]byte{^content[offset]}, offset)
	if evictsPage {
		err = errors.Join(err, file.Sync(), unix.Fadvise(int(file.Fd()), offset&-pageSize, pageSize, unix.FADV_DONTNEED))
	}
	return errors.Join(err, file.Close())
}
