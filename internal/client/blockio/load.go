package blockio

import (
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Load is a counted reference to a block that is being downloaded or is in memory. All concurrent readers of a block
// share one Load, and the data cache is one more reference to it.
type Load struct {
	key         blockKey
	download    download
	isCacheable bool
	// done is closed once content or err is set.
	done    chan struct{}
	content *buffer.Buffer
	err     error

	// The loadTable's mutex guards these fields.
	referenceCount int
	isFinished     bool
}

// StartLoad starts to get a data block, unless it is cached or already loading. The caller must release the Load.
func (c *Client) StartLoad(family block.FamilyID, pointer block.Pointer) *Load {
	return c.loads.acquireLoad(c, blockKey{family, pointer}, true)
}

// Wait returns the verified content, which is read-only and valid until Release. It fails with errcode.Corrupt if no
// replica has an intact copy, and with errcode.Unavailable after the timeout; never with errcode.NotFound.
//
// Waiters send the hedged requests, so a slow read-ahead costs no extra traffic until it delays someone.
func (l *Load) Wait(ctx context.Context) ([]byte, error) {
	select {
	case <-l.done:
	default:
		if err := l.download.waitWithHedging(ctx, l.done); err != nil {
			return nil, err
		}
	}
	if l.err != nil {
		return nil, l.err
	}
	return l.content.Bytes, nil
}

// Release drops the reference. The last one cancels the download and frees the content.
func (l *Load) Release() {
	table := l.download.client.loads
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.dropReference(l)
}

// loadTable indexes the loads that are referenced and have not failed.
type loadTable struct {
	mutex sync.Mutex
	loads map[blockKey]*Load
	cache *lru.Cache[blockKey, *Load]
}

func newLoadTable(cacheSize int64) *loadTable {
	table := &loadTable{loads: map[blockKey]*Load{}}
	table.cache = lru.New[blockKey](cacheSize, table.dropReference)
	return table
}

func (t *loadTable) acquireLoad(client *Client, key blockKey, isCacheable bool) *Load {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	load, ok := t.loads[key]
	if ok {
		t.cache.Get(key)
	} else {
		load = &Load{key: key, isCacheable: isCacheable, done: make(chan struct{})}
		t.loads[key] = load
		load.download.start(client, block.SelectBlock(key.family, key.pointer),
			func(content *buffer.Buffer, err error) { t.finishLoad(load, content, err) })
	}
	load.referenceCount++
	return load
}

// finishLoad publishes the first result of a load that is still referenced, and discards any other.
func (t *loadTable) finishLoad(load *Load, content *buffer.Buffer, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if load.isFinished || load.referenceCount == 0 {
		content.Release()
		return
	}
	load.isFinished, load.content, load.err = true, content, err
	close(load.done)
	load.download.cancel()
	if err != nil {
		delete(t.loads, load.key)
	} else if load.isCacheable {
		load.referenceCount++
		t.cache.Add(load.key, load, cap(content.Bytes))
	}
}

// dropReference requires the mutex.
func (t *loadTable) dropReference(load *Load) {
	if load.referenceCount == 0 {
		panic("load of block " + load.key.pointer.ID.String() + " released twice")
	}
	load.referenceCount--
	if load.referenceCount == 0 && load.err == nil {
		delete(t.loads, load.key)
		load.download.cancel()
		load.content.Release()
	}
}
