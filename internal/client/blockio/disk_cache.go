package blockio

import (
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// findLocalNode returns a tree node from the memory or from the disk cache, without a request.
func (c *Client) findLocalNode(key blockKey) (tree.Node, bool) {
	if node, isCached := c.nodes.findNode(key); isCached || c.diskCache == nil {
		return node, isCached
	}
	encoded := make([]byte, key.pointer.Length)
	if missing := c.diskCache.Read(block.SelectBlock(key.family, key.pointer), encoded); len(missing) > 0 {
		return tree.Node{}, false
	}
	node, err := tree.DecodeNode(encoded)
	if err == nil {
		c.nodes.addNode(c.nodes.read, key, node)
	}
	return node, err == nil
}

// startThroughDisk is start that requests only the bytes which the disk cache lacks, and adds those to it. The write
// precedes finish, so a slow disk slows the reader instead of filling the memory.
func (d *download) startThroughDisk(ctx context.Context, finish func(*buffer.Buffer, error)) {
	client := d.client
	d.startedAt = client.scheduler.Now()
	d.ctx, d.cancel = context.WithCancel(client.detachContext(ctx))
	client.scheduler.Go(func() {
		content, missing := buffer.Get(d.selection.GetLength()), d.selection
		if missing.Spans = client.diskCache.Read(d.selection, content.Bytes); len(missing.Spans) == 0 {
			finish(content, nil)
			return
		}
		if missing.GetLength() == len(content.Bytes) {
			content.Release()
			content = nil
		}
		downloaded, err := d.downloadRemainder(missing)
		if err != nil {
			content.Release()
			finish(nil, err)
			return
		}
		if client.diskCache.Write(missing, downloaded.Bytes); content == nil {
			finish(downloaded, nil)
			return
		}
		copySpans(content.Bytes, d.selection.Spans, downloaded.Bytes, missing.Spans)
		downloaded.Release()
		finish(content, nil)
	})
}

// downloadRemainder returns the first result of a download of missing, which the waiters of d hedge.
func (d *download) downloadRemainder(missing block.Selection) (content *buffer.Buffer, err error) {
	remainder := &download{client: d.client, selection: missing, isNode: d.isNode, isBulk: d.isBulk, gate: d.gate}
	var first sync.Once
	done := make(chan struct{})
	remainder.start(d.ctx, func(result *buffer.Buffer, resultError error) {
		first.Do(func() {
			content, err, result = result, resultError, nil
			close(done)
		})
		result.Release()
	})
	defer context.AfterFunc(d.ctx, remainder.cancel)()
	d.remainder.Store(remainder)
	<-done
	d.remainder.Store(nil)
	remainder.cancel()
	return content, err
}

// copySpans copies source, the bytes of sourceSpans, to their positions in output, the bytes of outputSpans. Each
// source span lies within an output span.
func copySpans(output []byte, outputSpans []block.Span, source []byte, sourceSpans []block.Span) {
	for _, span := range sourceSpans {
		for ; !outputSpans[0].Contains(span); outputSpans = outputSpans[1:] {
			output = output[outputSpans[0].Length:]
		}
		source = source[copy(output[span.Offset-outputSpans[0].Offset:], source[:span.Length]):]
	}
}
