package namespace

import "github.com/timbrel-animation/cowstore/internal/catalog/state"

// NewVersionReader returns a function that gives this replica's version of the file at an absolute path, or 0.
func NewVersionReader(database *state.Database) func(path string) uint64 {
	return func(path string) (version uint64) {
		_ = database.ReadLocal(func(reader state.Reader) error {
			resolved, err := resolvePath(reader, path)
			if err == nil {
				version = resolved.file.GetVersion()
			}
			return err
		})
		return version
	}
}
