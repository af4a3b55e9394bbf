package cli

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/cli/transfer"
)

// progressInterval is the time between updates of the bar. A shorter transfer shows none.
const progressInterval = 150 * time.Millisecond

// progressCounter implements transfer.Progress without blocking the transfer.
type progressCounter struct {
	totalBytes, completedBytes atomic.Int64
}

func (p *progressCounter) AddTotal(byteCount int64) { p.totalBytes.Add(byteCount) }

func (p *progressCounter) Advance(byteCount int64) { p.completedBytes.Add(byteCount) }

// drawBar shows the counter on terminal until ctx ends, and then erases it.
func (p *progressCounter) drawBar(ctx context.Context, terminal io.Writer) {
	if sched.Sleep(ctx, sched.System, progressInterval) != nil {
		return
	}
	container := mpb.New(mpb.WithOutput(terminal), mpb.WithRefreshRate(progressInterval))
	bar := container.AddBar(0,
		mpb.PrependDecorators(decor.CountersKibiByte("% .1f / % .1f")),
		mpb.AppendDecorators(decor.Percentage(), decor.AverageSpeed(decor.SizeB1024(0), "  % .1f")))
	for ctx.Err() == nil {
		completed := p.completedBytes.Load()
		bar.SetTotal(max(p.totalBytes.Load(), completed), false)
		bar.SetCurrent(completed)
		_ = sched.Sleep(ctx, sched.System, progressInterval)
	}
	bar.Abort(true)
	container.Wait()
}

// startTransfer returns a Copier that shows a progress bar if stderr is a terminal. stopProgress erases the bar, and
// must be called before anything else is printed.
func (a *application) startTransfer(client *cowstore.Client) (copier *transfer.Copier, stopProgress func()) {
	counter := new(progressCounter)
	ctx, cancel := context.WithCancel(context.Background())
	var drawing sync.WaitGroup
	if term.IsTerminal(int(a.stderr.Fd())) {
		drawing.Go(func() { counter.drawBar(ctx, a.stderr) })
	}
	return transfer.NewCopier(client, counter), func() {
		cancel()
		drawing.Wait()
	}
}
