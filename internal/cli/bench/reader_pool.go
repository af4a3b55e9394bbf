package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore"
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
	reader  *cowstore.Reader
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
	// Under overload, commits wait for seconds in their uploads, which must not count as the latency of reads.
	content, err := source.getReportedContent(info.Version)
	if err != nil || info.Size != content.Size() {
		content, err = source.getContent(info.Version)
	}
	if err == nil && (info.Version < acknowledged || info.Size != content.Size()) {
		err = fmt.Errorf("%w: opened %s with version=%d size=%d, expected version>=%d size=%d",
			synthetic.ErrMismatch, info.Path, info.Version, info.Size, acknowledged, content.Size())
	}
	if err != nil {
		_ = reader.Close()
		return nil, err
	}
	opened := &openVersion{reader: reader, content: content}
	opened.referenceCount.Store(2)
	p.versions.Store(source, opened)
	time.AfterFunc(renderDuration, func() {
		p.versions.CompareAndDelete(source, opened)
		opened.releaseReference()
	})
	return opened, nil
}
