package inject

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// wrapHandler makes the handler of FailingMethod return an error without executing the request.
func (i *injector) wrapHandler(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		if i.getProcess(i.name).FailingMethod == method.Name {
			return rpc.Message{}, errcode.Internal.Errorf("injected error")
		}
		return next(ctx, body, payload)
	}
}
