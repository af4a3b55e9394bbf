package cowstore

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// previewRebase uploads an edit's tree on the root that the holder of the turn is committing, while that commit is
// logged. It counts only if the next grant has the same root. Its methods accept nil.
type previewRebase struct {
	scheduler sched.Scheduler
	root      *protocol.Root
	done      chan struct{}
	// writer is set before done is closed. It is nil after a conflict or an error, which the rebase on the grant reports.
	writer *content.Writer
}

func (f *File) startPreviewRebase(ctx context.Context, root *protocol.Root) *previewRebase {
	p := &previewRebase{scheduler: f.transaction.client.options.scheduler, root: root, done: make(chan struct{})}
	p.scheduler.Go(func() {
		defer close(p.done)
		// On another family, a rebase would upload the data again.
		if root.Family != f.base.File.Root.GetFamily() {
			return
		}
		writer, _ := f.rebaseWriter(ctx, root)
		if writer == nil {
			return
		}
		if _, err := writer.Flush(ctx); err != nil {
			writer.Close()
			return
		}
		p.writer = writer
	})
	return p
}

// takeWriter waits for the rebase, and returns its result if that is based on root.
func (p *previewRebase) takeWriter(root *protocol.Root) (writer *content.Writer) {
	if p == nil {
		return nil
	}
	p.scheduler.Wait(context.Background(), p.done, sched.NoTimeout)
	if proto.Equal(p.root, root) {
		writer, p.writer = p.writer, nil
	}
	return writer
}

// discard waits for the rebase, and closes its result unless that has been taken.
func (p *previewRebase) discard() {
	if p == nil {
		return
	}
	if writer := p.takeWriter(p.root); writer != nil {
		writer.Close()
	}
}
