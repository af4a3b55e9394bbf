package atomicfile

import "errors"

type syncCloser interface {
	Sync() error
	Close() error
}

// SyncDirectory makes the entries of the directory at path durable. open is os.Open, or the OpenDir of a vfs.FS.
func SyncDirectory[Directory syncCloser](open func(string) (Directory, error), path string) error {
	directory, err := open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
