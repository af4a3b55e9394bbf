package blocklayer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// turnSize is the number of bytes after which a response yields its links to the others.
const turnSize = 1 << 20

// bandwidthModel has one link in each direction for each host.
type bandwidthModel struct {
	serverBitsPerSecond, clientBitsPerSecond float64
	roundTrip                                time.Duration
	isServer                                 map[string]bool

	mutex                        sync.Mutex
	sendingUntil, receivingUntil map[string]time.Time
}

// LimitBandwidth sets an Interceptor that sends response payloads over modelled links. It supports only reads.
func (c *Cluster) LimitBandwidth(serverBitsPerSecond, clientBitsPerSecond float64, roundTrip time.Duration) {
	model := &bandwidthModel{
		serverBitsPerSecond: serverBitsPerSecond, clientBitsPerSecond: clientBitsPerSecond, roundTrip: roundTrip,
		isServer: map[string]bool{}, sendingUntil: map[string]time.Time{}, receivingUntil: map[string]time.Time{},
	}
	for _, server := range c.Servers {
		model.isServer[server.Address] = true
	}
	c.SetInterceptor(func(ctx context.Context, request Request, _ func() (rpc.Message, error)) (rpc.Message, error) {
		return model.deliverRequest(ctx, c.Network.NewCaller(clientIdentity), request)
	})
}

func (m *bandwidthModel) deliverRequest(ctx context.Context, caller rpc.Caller, request Request) (rpc.Message, error) {
	time.Sleep(m.roundTrip)
	responder := &linkResponder{complete: func() {}}
	response, err := caller.Call(rpc.WithResponder(ctx, responder), request.Destination, request.Method, request.Body, nil)
	defer responder.complete()
	if response.Payload != nil {
		for turn := range slices.Chunk(response.Payload.Bytes, turnSize) {
			time.Sleep(m.reserveLinks(request.Destination, request.Source, len(turn)))
		}
	}
	if ctx.Err() != nil {
		return rpc.Message{}, errcode.NoResponse.Errorf("%s to %s: %w", request.Method.Name, request.Destination, ctx.Err())
	}
	return response, err
}

// reserveLinks returns the time until size bytes have passed both links.
func (m *bandwidthModel) reserveLinks(sender, receiver string, size int) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reserveLink := func(busyUntil map[string]time.Time, host string) time.Duration {
		bitsPerSecond := m.clientBitsPerSecond
		if m.isServer[host] {
			bitsPerSecond = m.serverBitsPerSecond
		}
		delay := max(0, time.Until(busyUntil[host])) + time.Duration(float64(size)*8e9/bitsPerSecond)
		busyUntil[host] = time.Now().Add(delay)
		return delay
	}
	return max(reserveLink(m.sendingUntil, sender), reserveLink(m.receivingUntil, receiver))
}

// linkResponder has unlimited memory. The methods that need a real file or a request payload are absent.
type linkResponder struct {
	rpc.Responder
	complete func()
}

func (*linkResponder) ReserveMemory(context.Context, int) error { return nil }

func (r *linkResponder) SetCompletion(complete func()) { r.complete = complete }
