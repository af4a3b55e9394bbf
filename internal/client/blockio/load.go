package blockio

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Load is a counted reference to bytes of one block that are being downloaded or are in memory. All concurrent readers
// of those bytes share one Load, and the data cache is one more reference to it.
type Load struct {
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
	return c.loads.acquireBlock(c.lifetime, family, pointer, false, nil)
}

// Wait returns the verified content, which is read-only and valid until Release. It fails with errcode.Corrupt if no
// replica has an intact copy, and with errcode.Unavailable after the timeout; never with errcode.NotFound.
//
// Waiters send the hedged requests, so a slow read-ahead costs no extra traffic until it delays someone.
func (l *Load) Wait(ctx context.Context) ([]byte, error) {
	select {
	case <-l.done:
	default:
		kind := "get-data"
		if l.download.isNode {
			kind = "get-node"
		}
		ctx, endCall := rpc.BeginObservedCall(ctx, kind)
		err := l.download.waitWithHedging(ctx, l.done)
		if endCall(err); err != nil {
			return nil, err
		}
	}
	if l.err != nil {
		return nil, l.err
	}
	return l.content.Bytes, nil
}

// GetStartTime returns the scheduler's time before the first request.
func (l *Load) GetStartTime() time.Duration { return l.download.startedAt }

// Release drops the reference. The last one cancels the download and frees the content.
func (l *Load) Release() {
	table := l.download.client.loads
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.dropReference(l)
}

// rangeKey includes the family and the capability, so a Load serves only the requests that a server would (R2).
type rangeKey struct {
	family  block.FamilyID
	visible block.Range
}

// loadedSpan is a span that load contains.
type loadedSpan struct {
	block.Span
	load *Load
}

// loadTable indexes the loads that are referenced and have not failed.
type loadTable struct {
	client    *Client
	cacheSize int64

	mutex sync.Mutex
	// spans has ascending, disjoint lists.
	spans map[rangeKey][]loadedSpan
	cache *lru.Cache[*Load, *Load]
	// pendingBytes is the length of the loads that have not finished.
	pendingBytes int
}

func newLoadTable(client *Client, cacheSize int64) *loadTable {
	table := &loadTable{client: client, cacheSize: cacheSize, spans: map[rangeKey][]loadedSpan{}}
	table.cache = lru.New[*Load](cacheSize, table.dropReference)
	return table
}

// GetPendingBytes returns the number of bytes that have been requested and not received.
func (c *Client) GetPendingBytes() int {
	c.loads.mutex.Lock()
	defer c.loads.mutex.Unlock()
	return c.loads.pendingBytes
}

// acquireBlock returns one Load of a whole block, which supersedes any loads of its parts. descent may be nil.
func (t *loadTable) acquireBlock(
	ctx context.Context, family block.FamilyID, pointer block.Pointer, isNode bool, descent *Descent,
) *Load {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := rangeKey{family, pointer.GetWholeRange()}
	if known := t.spans[key]; len(known) == 1 && known[0].Span == key.visible.Span {
		return t.addReference(known[0].load)
	}
	load := t.newLoad(block.SelectBlock(family, pointer), !isNode)
	load.download.isNode, load.download.descent = isNode, descent
	t.spans[key] = []loadedSpan{{key.visible.Span, load}}
	t.startLoad(ctx, load)
	return t.addReference(load)
}

// startUnsharedLoad returns a Load that no other reader finds.
func (t *loadTable) startUnsharedLoad(ctx context.Context, selection block.Selection) *Load {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	load := t.newLoad(selection, false)
	t.startLoad(ctx, load)
	return t.addReference(load)
}

func (t *loadTable) newLoad(selection block.Selection, isCacheable bool) *Load {
	return &Load{
		download:    download{client: t.client, selection: selection},
		isCacheable: isCacheable && t.cacheSize > 0,
		done:        make(chan struct{}),
	}
}

// startLoad requires the mutex.
func (t *loadTable) startLoad(ctx context.Context, load *Load) {
	t.pendingBytes += load.download.selection.GetLength()
	start := load.download.start
	if t.client.diskCache != nil {
		start = load.download.startThroughDisk
	}
	start(ctx, func(content *buffer.Buffer, err error) { t.finishLoad(load, content, err) })
}

// finishLoad publishes the first result of a load that is still referenced, and discards any other.
func (t *loadTable) finishLoad(load *Load, content *buffer.Buffer, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if load.isFinished {
		content.Release()
		return
	}
	t.stopLoad(load)
	load.content, load.err = content, err
	close(load.done)
	if err != nil {
		t.removeSpans(load)
	} else {
		t.cacheLoad(load)
	}
}

// stopLoad requires the mutex, as do the remaining methods.
func (t *loadTable) stopLoad(load *Load) {
	if !load.isFinished {
		load.isFinished = true
		load.download.cancel()
		t.pendingBytes -= load.download.selection.GetLength()
	}
}

func (t *loadTable) cacheLoad(load *Load) {
	if load.isCacheable {
		t.cache.Add(load, t.addReference(load), cap(load.content.Bytes))
	}
}

func (t *loadTable) addReference(load *Load) *Load {
	t.cache.Get(load)
	load.referenceCount++
	return load
}

func (t *loadTable) dropReference(load *Load) {
	if load.referenceCount == 0 {
		panic("load of block " + load.download.selection.GetKey().String() + " released twice")
	}
	load.referenceCount--
	if load.referenceCount == 0 {
		t.stopLoad(load)
		t.removeSpans(load)
		load.content.Release()
	}
}

func (t *loadTable) removeSpans(load *Load) {
	for _, visible := range load.download.selection.Ranges {
		key := rangeKey{load.download.selection.Family, visible}
		if kept := slices.DeleteFunc(t.spans[key], func(s loadedSpan) bool { return s.load == load }); len(kept) > 0 {
			t.spans[key] = kept
		} else {
			delete(t.spans, key)
		}
	}
}
