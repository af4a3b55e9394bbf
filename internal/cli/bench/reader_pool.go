package bench

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

// renderDuration is how long a simulated render keeps reading one version before it opens the current one.
const renderDuration = 5 * time.Second

// readerPool holds the versions that one client's renders have open.
type readerPool struct {
	client *cowstore.Client
	// versions maps a *trackedFile to its *openVersion.
	versions sync.Map
}

type openVersion struct {
	reader *cowstore.Reader
	// getContent waits for the commits that may precede the version, and checks its number and size.
	getContent func() (synthetic.Content, error)
	// content is the result of getContent, or nil if such a commit was in flight at the open.
	content synthetic.Content
	// referenceCount counts the pool and the reads in progress. The last reference closes the reader.
	referenceCount atomic.Int64
}

// addReference fails if the reader is closed.
func (v *openVersion) addReference() bool {
	for {
		if count := v.referenceCount.Load(); count == 0 || v.referenceCount.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

func (v *openVersion) releaseReference() {
	if v.referenceCount.Add(-1) == 0 {
		_ = v.reader.Close()
	}
}

// readBlock reads and verifies a block. Under overload, commits wait for seconds in their uploads, which must not count
// as the latency of reads. A comparison that depends on them is therefore deferred, and uses a checksum.
func (v *openVersion) readBlock(ctx context.Context, worker *load.Worker, offset, blockSize int64) (int64, error) {
	reader := v.reader.WithContext(ctx)
	if v.content != nil {
		return verifyBlock(reader, v.content, offset, blockSize)
	}
	actual, expected := crc32.NewIEEE(), crc32.NewIEEE()
	byteCount, readError := reader.WriteRangeTo(actual, offset, blockSize)
	worker.DeferredCheck = func() error {
		content, err := v.getContent()
		if err != nil || readError != nil {
			return err
		}
		length, err := io.Copy(expected, io.NewSectionReader(content, offset, min(blockSize, content.Size()-offset)))
		if byteCount != length || actual.Sum32() != expected.Sum32() {
			err = fmt.Errorf("%w: got %d bytes with crc=%08x at offset=%d, expected %d with crc=%08x",
				synthetic.ErrMismatch, byteCount, actual.Sum32(), offset, length, expected.Sum32())
		}
		return describeRead(v.reader, err)
	}
	return byteCount, describeRead(v.reader, readError)
}

// acquireVersion returns an open version of source with inUse read-locked.
func (p *readerPool) acquireVersion(ctx context.Context, source *trackedFile) (*openVersion, error) {
	if pooled, ok := p.versions.Load(source); ok && pooled.(*openVersion).addReference() {
		return pooled.(*openVersion), nil
	}
	acknowledged := source.getAcknowledgedVersion()
	reader, err := p.client.Open(ctx, source.path)
	if err != nil {
		return nil, err
	}
	info := reader.Info()
	opened := &openVersion{reader: reader}
	opened.getContent = func() (synthetic.Content, error) {
		content, err := source.getContent(info.Version)
		if err == nil && (info.Version < acknowledged || info.Size != content.Size()) {
			err = fmt.Errorf("%w: opened %s with version=%d size=%d, expected version>=%d size=%d",
				synthetic.ErrMismatch, info.Path, info.Version, info.Size, acknowledged, content.Size())
		}
		return content, err
	}
	if !source.hasPendingCommits(info.Version) {
		if opened.content, err = opened.getContent(); err != nil {
			_ = reader.Close()
			return nil, err
		}
	}
	opened.referenceCount.Store(2)
	p.versions.Store(source, opened)
	time.AfterFunc(renderDuration, func() {
		p.versions.CompareAndDelete(source, opened)
		opened.releaseReference()
	})
	return opened, nil
}
