package cowstore

import "github.com/timbrel-animation/cowstore/internal/client/diskcache"

// ErrDiskCacheFull means that the blocks read since RetainDiskCache exceed the size of the disk cache.
var ErrDiskCacheFull = diskcache.ErrFull

// WithDiskCache keeps up to size bytes of what the Client downloads below directory. All processes of this user that
// name the directory share them, and no other user can read them. Each read is verified, so the directory may be
// deleted at any time. size is at least 64 MiB. An empty directory means no cache, which is the default.
func WithDiskCache(directory string, size int64) Option {
	return func(o *clientOptions) { o.diskCache = diskcache.Options{Directory: directory, Capacity: size} }
}

// CheckDiskCache returns the first error that has kept a download out of the disk cache. No read fails because of one.
func (c *Client) CheckDiskCache() error {
	if c.diskCache == nil {
		return nil
	}
	return c.diskCache.GetWriteError()
}

// RetainDiskCache keeps this Client from evicting the blocks that it reads from now on. Once the disk cache has no
// others, further downloads stay out of it, and CheckDiskCache returns ErrDiskCacheFull.
func (c *Client) RetainDiskCache() {
	if c.diskCache != nil {
		c.diskCache.RequireRetention()
	}
}

func (c *Client) openDiskCache(clusterID string) (err error) {
	if options := c.options.diskCache; options.Directory != "" {
		options.ClusterID, options.Logger = clusterID, c.options.logger
		c.diskCache, err = diskcache.Open(options)
	}
	return err
}
