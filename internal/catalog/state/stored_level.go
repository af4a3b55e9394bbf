package state

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// ReadStoredLevel returns the feature level of the state in directory, and changes no file. ok is false if there is
// no state, or if it cannot be opened, which Open then reports.
func ReadStoredLevel(fileSystem vfs.FS, directory string) (level feature.Level, ok bool) {
	options := newPebbleOptions(Options{FS: fileSystem, Logger: slog.New(slog.DiscardHandler), CacheSize: 8 << 20})
	options.ReadOnly = true
	db, err := pebble.Open(directory, options)
	if err != nil {
		return 0, false
	}
	defer db.Close()
	header, closer, err := db.Get([]byte(headerKey))
	if err != nil {
		return 0, false
	}
	defer closer.Close()
	return feature.Level(header[0]), true
}
