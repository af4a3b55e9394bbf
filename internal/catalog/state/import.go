package state

import (
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// WriteFiles creates directory, and writes rows there for ImportFiles. Their keys must ascend.
func (t Table[Row]) WriteFiles(machine *Machine, directory string, rows iter.Seq2[Key, *Row]) error {
	if err := machine.dbOptions.FS.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	stager := machine.newStager(directory)
	var lastKey, encoded []byte
	for key, value := range rows {
		lastKey, encoded = append(lastKey[:0], t.encodeKey(key)...), t.encodeRow(encoded, feature.SupportedLevel, key, value)
		if err := stager.addRow(lastKey, encoded); err != nil {
			return errors.Join(err, stager.finishFiles(keySpaceEnd))
		}
	}
	return stager.finishFiles(append(lastKey, 0))
}

// ImportFiles replaces the rows from the first key of each of directories to its last, and keeps those files. Their
// ranges must be disjoint. It bypasses the log, so it is only for generating a state before any command is applied.
func (m *Machine) ImportFiles(directories ...string) error {
	fileSystem := m.dbOptions.FS
	var links []string
	for _, directory := range directories {
		names, err := fileSystem.List(directory)
		if err != nil {
			return err
		}
		for _, name := range names {
			// Pebble removes the paths that it ingests.
			path := fileSystem.PathJoin(directory, name)
			if err := vfs.LinkOrCopy(fileSystem, path, path+".link"); err != nil {
				return err
			}
			links = append(links, path+".link")
		}
	}
	return m.ingestFiles(links)
}
