package mount

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

// cachedNamespace is the namespaceReader of a live mount. An open still asks the catalog, so the content that a program
// reads depends on no clock, and a writer knows its grants and quotas.
type cachedNamespace struct {
	catalogNamespace
	cache *cowstore.DirectoryCache
}

// newCachedNamespace returns a namespace whose cache the caller closes.
func newCachedNamespace(client *cowstore.Client) cachedNamespace {
	return cachedNamespace{catalogNamespace{client}, client.NewDirectoryCache(readBootClock)}
}

// readBootClock differs from Go's monotonic clock in that it includes suspensions.
func readBootClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Every kernel with FUSE 3 has this clock.
	return time.Duration(now.Nano())
}

func (c cachedNamespace) lookUpEntry(ctx context.Context, entry entryName) (cowstore.FileInfo, error) {
	return c.cache.Stat(ctx, entry.directory, entry.name)
}

func (c cachedNamespace) listPage(
	ctx context.Context, kind cowstore.ListingKind, entry entryName, token []byte,
) (cowstore.Page, error) {
	if kind == cowstore.ListingDirectory && entry.name == "" {
		return c.cache.ListPage(ctx, entry.directory, token)
	}
	return c.catalogNamespace.listPage(ctx, kind, entry, token)
}
