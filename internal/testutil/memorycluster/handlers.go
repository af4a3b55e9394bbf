package memorycluster

import (
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// handlerGroup ends the running handlers before the state that they read is closed, as a transport server does.
type handlerGroup struct {
	ctx     context.Context
	cancel  context.CancelFunc
	mutex   sync.Mutex
	running sync.WaitGroup
}

func newHandlerGroup() *handlerGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &handlerGroup{ctx: ctx, cancel: cancel}
}

func (g *handlerGroup) wrapHandler(_ *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		g.mutex.Lock()
		if g.ctx.Err() != nil {
			g.mutex.Unlock()
			return rpc.Message{}, errcode.Unreachable
		}
		g.running.Add(1)
		g.mutex.Unlock()
		defer g.running.Done()
		ctx, cancel := context.WithCancel(ctx)
		defer context.AfterFunc(g.ctx, cancel)()
		defer cancel()
		return next(ctx, body, payload)
	}
}

func (g *handlerGroup) stopHandlers() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.running.Wait()
}
