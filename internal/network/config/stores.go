package config

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/BurntSushi/toml"
)

// AddStore rewrites the server's configuration file with added, which replaces a store of the same directory.
func (s BlockServer) AddStore(added Store) error { return s.replaceStore(added.Directory, added) }

// RemoveStore rewrites the server's configuration file without the store in directory. It refuses to leave none.
func (s BlockServer) RemoveStore(directory string) error { return s.replaceStore(directory) }

// replaceStore starts from the file, which may have changed since the server read it.
func (s BlockServer) replaceStore(directory string, replacements ...Store) error {
	var current BlockServer
	var document map[string]any
	for _, destination := range []any{&current, &document} {
		if _, err := toml.DecodeFile(s.ConfigPath, destination); err != nil {
			return fmt.Errorf("configuration %s: %w", s.ConfigPath, err)
		}
	}
	current.Stores = append(slices.DeleteFunc(current.Stores, func(configured Store) bool {
		return filepath.Clean(resolvePath(s.ConfigPath, configured.Directory)) == filepath.Clean(directory)
	}), replacements...)
	if err := current.Validate(); err != nil {
		return fmt.Errorf("configuration %s would be invalid: %w", s.ConfigPath, err)
	}
	document["stores"] = current.Stores
	return Update(s.ConfigPath, document)
}
