package mirror

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// fileCache has files of the destination that a worker has looked up or staged in one run of a step. They cannot change
// without a new generation, which ends that run.
type fileCache struct {
	reader *treeReader
	mutex  sync.Mutex
	files  map[string]*entry
}

// findPaths is treeReader.findPaths that asks only for the paths that it lacks.
func (c *fileCache) findPaths(ctx context.Context, paths []string) (map[string]*entry, error) {
	known := map[string]*entry{}
	c.mutex.Lock()
	unknown := slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		if file := c.files[path]; file != nil {
			known[path] = file
		}
		return known[path] != nil
	})
	c.mutex.Unlock()
	found, err := c.reader.findPaths(ctx, unknown)
	c.addFiles(slices.Collect(maps.Values(found)))
	maps.Copy(known, found)
	return known, err
}

func (c *fileCache) addFiles(files []*entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range files {
		c.files[file.Path] = file
	}
}

// prefetchExistingFiles looks up what the publisher needs, and no task does.
func (s *step) prefetchExistingFiles(ctx context.Context) error {
	var paths []string
	for _, pair := range s.pairs {
		if pair.needsContent() && pair.old != nil {
			paths = append(paths, pair.old.Path)
		}
	}
	_, err := s.knownFiles.findPaths(ctx, append(paths, s.existingPaths...))
	return err
}
