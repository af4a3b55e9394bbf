// Package clienttest connects clients of the library to a memorycluster.Cluster.
package clienttest

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// The settings of every Cluster. Retention is 0, so that only leases protect a superseded version.
const (
	BlockSize     = 4 << 10
	EpochInterval = time.Minute
	LeaseTTL      = 15 * time.Minute
)

// Cluster is a catalog with four block servers and a fixed map.
type Cluster struct {
	*memorycluster.Cluster
	// CombinerLink carries the combiner's lease and block requests.
	CombinerLink *Link
}

// NewCluster starts a Cluster with the given changes to its catalog. The caller closes it.
func NewCluster(changes ...func(*catalogserver.Options)) *Cluster {
	return NewClusterWithBlockSize(BlockSize, changes...)
}

// NewClusterWithBlockSize is NewCluster with another block_size.
func NewClusterWithBlockSize(blockSize int, changes ...func(*catalogserver.Options)) *Cluster {
	initial := settings.Default()
	initial.BlockSize = blockSize
	initial.EpochInterval = EpochInterval
	initial.LeaseTTL = LeaseTTL
	initial.Retention = 0
	c := new(Cluster)
	c.Cluster = memorycluster.New(memorycluster.Options{
		Settings: initial,
		ConfigureCatalog: func(options *catalogserver.Options) {
			c.CombinerLink = newLink(options.Caller)
			options.Caller, options.PollInterval = c.CombinerLink, EpochInterval
			for _, change := range changes {
				change(options)
			}
		},
	})
	c.AddServersWithPartitions(4)
	return c
}

// NewLink returns a network connection for user, who may write everywhere.
func (c *Cluster) NewLink(user string) *Link {
	peer, err := accesstest.AddWriter(c.Leader.Database, user)
	blocklayer.PanicOnError(err)
	return newLink(c.NewCaller(peer))
}

func newLink(next rpc.Caller) *Link {
	return &Link{next: next, interceptors: map[uint16]Interceptor{}, callCounts: map[string]int{}}
}

// NewClient returns a library client that calls through link. The caller closes it.
func (c *Cluster) NewClient(link *Link, options ...cowstore.Option) *cowstore.Client {
	options = append(options, cowstore.WithRuntime(c.Scheduler, link), cowstore.WithCacheSize(0))
	config := cowstore.Config{Catalogs: []string{blocklayer.CatalogAddress}}
	client, err := cowstore.Dial(context.Background(), config, options...)
	blocklayer.PanicOnError(err)
	return client
}
