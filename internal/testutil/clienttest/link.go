package clienttest

import (
	"bytes"
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// Deliver executes an intercepted request. For a request without a payload, it may be called late and repeatedly.
type Deliver func() (rpc.Message, error)

// Interceptor decides what becomes of a request and of its response.
type Interceptor func(Deliver) (rpc.Message, error)

// RefuseRequest is the Interceptor of a server that cannot be reached.
func RefuseRequest(Deliver) (rpc.Message, error) {
	return rpc.Message{}, errcode.Unreachable.Errorf("the test refused the request")
}

// DropRequest is the Interceptor of a request that is lost after it was sent.
func DropRequest(Deliver) (rpc.Message, error) {
	return rpc.Message{}, errcode.NoResponse.Errorf("the test dropped the message")
}

// DropResponse is the Interceptor of a request that is executed and whose response is lost.
func DropResponse(deliver Deliver) (rpc.Message, error) {
	_, _ = deliver()
	return DropRequest(deliver)
}

// Link is one caller's connection to a Cluster. It counts requests and injects faults.
type Link struct {
	next rpc.Caller

	mutex        sync.Mutex
	interceptors map[uint16]Interceptor
	callCounts   map[string]int
}

// Call implements rpc.Caller.
func (l *Link) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	l.mutex.Lock()
	l.callCounts[method.Name]++
	intercept := l.interceptors[method.ID]
	l.mutex.Unlock()
	if intercept == nil {
		return l.next.Call(ctx, address, method, body, payload)
	}
	body = bytes.Clone(body)
	return intercept(func() (rpc.Message, error) {
		return l.next.Call(context.WithoutCancel(ctx), address, method, body, payload)
	})
}

// SetInterceptor passes every request of method through intercept. nil restores normal delivery.
func (l *Link) SetInterceptor(method *rpc.Descriptor, intercept Interceptor) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.interceptors[method.ID] = intercept
}

// InterceptNext passes the next request of method through intercept.
func (l *Link) InterceptNext(method *rpc.Descriptor, intercept Interceptor) {
	l.SetInterceptor(method, func(deliver Deliver) (rpc.Message, error) {
		l.SetInterceptor(method, nil)
		return intercept(deliver)
	})
}

// HoldRequests delays every request of method until release is called.
func (l *Link) HoldRequests(method *rpc.Descriptor) (release func()) {
	released := make(chan struct{})
	l.SetInterceptor(method, func(deliver Deliver) (rpc.Message, error) {
		<-released
		return deliver()
	})
	return func() { close(released) }
}

// TakeCallCounts returns the number of requests of each method since the previous call.
func (l *Link) TakeCallCounts() map[string]int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	counts := l.callCounts
	l.callCounts = map[string]int{}
	return counts
}
