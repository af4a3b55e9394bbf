package transfer

import (
	"context"
	"iter"

	"github.com/timbrel-animation/cowstore"
)

// DirectoryReader lists directories, as a cowstore.Client does.
type DirectoryReader interface {
	ReadDir(ctx context.Context, path string) iter.Seq2[cowstore.FileInfo, error]
}

// ListDescendants yields each entry below root, parents first and in name order, and ends after an error. It does not
// follow symlinks. The listing is not a snapshot: it fails if a subdirectory is removed before it is listed.
func ListDescendants(
	ctx context.Context, client DirectoryReader, root cowstore.FileInfo,
) iter.Seq2[cowstore.FileInfo, error] {
	return func(yield func(cowstore.FileInfo, error) bool) { yieldDescendants(ctx, client, root, yield) }
}

// yieldDescendants reports whether the listing continues.
func yieldDescendants(
	ctx context.Context, client DirectoryReader, parent cowstore.FileInfo, yield func(cowstore.FileInfo, error) bool,
) bool {
	if parent.Type != cowstore.TypeDirectory {
		return true
	}
	for info, err := range client.ReadDir(ctx, parent.Path) {
		if !yield(info, err) || err != nil || !yieldDescendants(ctx, client, info, yield) {
			return false
		}
	}
	return true
}
