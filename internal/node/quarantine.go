package node

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// quarantine is the directory that keeps a replica's last divergent state and log. They are not deleted, because a
// defect may have made the majority wrong.
type quarantine string

// statFile is replaced only by a test.
var statFile = os.Stat

func getQuarantine(node config.Catalog) quarantine {
	return quarantine(filepath.Join(node.DataDirectory, "divergent"))
}

// getPendingPath returns the directory whose existence means that a move has begun,
// so that a start after a crash finishes it.
func (q quarantine) getPendingPath() string { return string(q) + ".pending" }

func (q quarantine) beginMove() error { return os.Mkdir(q.getPendingPath(), 0o700) }

// finishMove leaves the replica with an empty disk if a move has begun.
func (q quarantine) finishMove() error {
	if _, err := statFile(q.getPendingPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, name := range []string{stateDirectoryName, logDirectoryName} {
		err := os.Rename(filepath.Join(filepath.Dir(string(q)), name), filepath.Join(q.getPendingPath(), name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := os.RemoveAll(string(q)); err != nil {
		return err
	}
	slog.Error("this replica's state differed from the majority's, so it copies theirs", "previous_state", q)
	return os.Rename(q.getPendingPath(), string(q))
}

func (q quarantine) hasState() bool {
	_, err := os.Stat(string(q))
	return !errors.Is(err, fs.ErrNotExist)
}
