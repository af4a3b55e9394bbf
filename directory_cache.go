package cowstore

import (
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/client/dircache"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// DirectoryCache answers the lookups and listings of a file system from copies of directories. A commit revokes the
// copies that it changes before it takes effect, so each answer includes every commit that was acknowledged before the
// call. Unlike the other promises of this package, that one requires that the client's clock is at most 15% slower
// than the servers'. The cache asks the catalog about busy directories, and about all below feature level 3.
//
// It is safe for concurrent use.
type DirectoryCache struct {
	client *Client
	copies *dircache.Cache
}

// NewDirectoryCache returns an empty cache, which the caller closes before the Client. clock is monotonic, and goes on
// while the machine is suspended.
func (c *Client) NewDirectoryCache(clock func() time.Duration) *DirectoryCache {
	copies := dircache.New(dircache.Options{
		Scheduler: c.options.scheduler, Clock: clock, Read: c.loadDirectories, Renew: c.renewCacheLease,
	})
	c.directoryCache.Store(copies)
	return &DirectoryCache{client: c, copies: copies}
}

// sendCommit lets the newest DirectoryCache keep the copies that the commit changes. Those of others are revoked.
func (c *Client) sendCommit(ctx context.Context, request *protocol.CommitRequest) (*protocol.CommitResult, error) {
	send := func() (*protocol.CommitResult, error) {
		return catalogclient.CallMutation(ctx, c.catalog, protocol.Commit, request)
	}
	if copies := c.directoryCache.Load(); copies != nil {
		return copies.SendCommit(request, send)
	}
	return send()
}

func (c *Client) loadDirectories(
	ctx context.Context, request *protocol.ReadDirectoriesRequest,
) (*protocol.ReadDirectoriesResponse, error) {
	return catalogclient.Call(ctx, c.catalog, protocol.LoadDirectories, request)
}

func (c *Client) renewCacheLease(ctx context.Context, request *protocol.CacheRenewal) (*protocol.CacheGrant, error) {
	if request.Session == 0 {
		level, err := c.session.GetFeatureLevel(ctx)
		if err == nil {
			err = level.Require(feature.Level3, "the cache of a mount")
		}
		if err != nil {
			return nil, err
		}
	}
	return catalogclient.Call(ctx, c.catalog, protocol.RenewMountCache, request)
}

// Close discards the copies, so that no commit waits for this client.
func (d *DirectoryCache) Close() { d.copies.Close() }

// Stat is Client.Stat of JoinInodePath(directory, name), where name is one component or empty. The result's
// WriteAccess may be unknown.
func (d *DirectoryCache) Stat(ctx context.Context, directory uint64, name string) (FileInfo, error) {
	file, err := d.copies.LookUp(ctx, directory, name)
	if errors.Is(err, dircache.ErrUncached) {
		return d.client.Stat(ctx, JoinInodePath(directory, name))
	} else if err != nil {
		return FileInfo{}, err
	}
	info := decodeFileInfo(file)
	info.WriteAccess.IsUnknown = true
	return info, nil
}

// ListPage is Client.ListPage of a directory's ListingDirectory. The attributes of subdirectories may be outdated.
func (d *DirectoryCache) ListPage(ctx context.Context, directory uint64, token []byte) (Page, error) {
	response, err := d.copies.ListPage(ctx, directory, token)
	if errors.Is(err, dircache.ErrUncached) {
		return d.client.ListPage(ctx, ListingDirectory, JoinInodePath(directory, ""), token)
	} else if err != nil {
		return Page{}, err
	}
	return decodePage(response), nil
}
