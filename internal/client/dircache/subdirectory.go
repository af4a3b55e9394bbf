package dircache

import "context"

// LoadSubdirectory precedes the use of directory, which parent has under name, in an immutable view. If the directory
// is missing, its request also loads siblings. The error is that of LookUp.
func (c *Cache) LoadSubdirectory(ctx context.Context, parent uint64, name string, directory uint64) error {
	return c.useCopy(ctx, query{directory: directory, parent: parent, name: name}, func(*directoryCopy) {})
}
