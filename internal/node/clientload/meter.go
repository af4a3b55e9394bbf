// Package clientload counts a node's requests by user and host, only while an administrator is waiting for the result.
package clientload

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const maxDuration = time.Minute

type client struct{ user, host string }

type meter struct {
	scheduler sched.Scheduler
	// isMeasuring is all that a request reads while no measurement runs.
	isMeasuring atomic.Bool

	mutex sync.Mutex
	// measurements have totals in the fields of the rates.
	measurements []*map[client]*protocol.ClientLoad
}

// Install adds protocol.GetClientLoad to mux, and counts the requests to the handlers that mux already has. A request
// counts at the node to which its client sent it, because a forwarded one does not tell its host.
func Install(mux *rpc.Mux, scheduler sched.Scheduler) {
	m := &meter{scheduler: scheduler}
	mux.Wrap(func(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		if method.Role == rpc.RoleServer {
			return next
		}
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			if !m.isMeasuring.Load() {
				return next(ctx, body, payload)
			}
			payloadSize, request := len(payload), decodeTransfer(method, body)
			response, err := next(ctx, body, payload)
			m.recordRequest(ctx, request, payloadSize, response, err)
			return response, err
		}
	})
	rpc.Handle(mux, protocol.GetClientLoad, m.getClientLoad)
}

// decodeTransfer returns nil unless the payloads misstate the request's bytes.
func decodeTransfer(method *rpc.Descriptor, body []byte) proto.Message {
	switch method {
	case protocol.GetBlock.Descriptor, protocol.PutBlocks.Descriptor:
		request, _ := method.DecodeRequest(body) // The handler refuses a malformed request.
		return request
	}
	return nil
}

func (m *meter) recordRequest(
	ctx context.Context, request proto.Message, payloadSize int, response rpc.Message, err error,
) {
	peer := rpc.GetPeer(ctx)
	// An inline request that would block is dispatched again.
	_, isForwarded := rpc.GetProxy(ctx)
	if isForwarded || peer.Role == rpc.RoleServer || errors.Is(err, rpc.ErrWouldBlock) {
		return
	}
	var readBytes, writtenBytes float64
	if err == nil {
		readBytes, writtenBytes = countBytes(request, payloadSize, response)
	}
	key := client{peer.Name, feature.GetCaller(ctx).Host}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, loads := range m.measurements {
		load := (*loads)[key]
		if load == nil {
			load = &protocol.ClientLoad{User: key.user, Host: key.host}
			(*loads)[key] = load
		}
		load.RequestsPerSecond++
		load.ReadBytesPerSecond += readBytes
		load.WrittenBytesPerSecond += writtenBytes
	}
}

func countBytes(request proto.Message, payloadSize int, response rpc.Message) (readBytes, writtenBytes float64) {
	if response.Payload != nil {
		readBytes = float64(len(response.Payload.Bytes))
	}
	switch request := request.(type) {
	case *protocol.PutBlocksRequest:
		// Each member gets this request, and some get the payload from another.
		_, size, _ := request.DecodePointers()
		return 0, float64(size) / block.ReplicaCount
	case *protocol.GetBlockRequest:
		// A cached block is sent from its file, without a payload.
		answer := &protocol.GetBlockResponse{}
		if proto.Unmarshal(response.Body, answer) == nil && answer.DelayMicroseconds == 0 && answer.Relay == nil {
			selection, _ := request.DecodeSelection()
			readBytes = float64(selection.GetLength())
		}
	}
	return readBytes, float64(payloadSize)
}

func (m *meter) getClientLoad(
	ctx context.Context, request *protocol.MeasureLoadRequest,
) (*protocol.ClientLoadList, error) {
	duration := time.Duration(request.Duration)
	if duration <= 0 || duration > maxDuration {
		return nil, errcode.InvalidArgument.Errorf("duration=%s must be above 0 and at most %s", duration, maxDuration)
	}
	loads, startTime := map[client]*protocol.ClientLoad{}, m.scheduler.Now()
	m.updateMeasurements(func() { m.measurements = append(m.measurements, &loads) })
	err := sched.Sleep(ctx, m.scheduler, duration)
	m.updateMeasurements(func() {
		index := slices.Index(m.measurements, &loads)
		m.measurements = slices.Delete(m.measurements, index, index+1)
	})
	list, seconds := &protocol.ClientLoadList{}, (m.scheduler.Now() - startTime).Seconds()
	for _, load := range loads {
		load.RequestsPerSecond /= seconds
		load.ReadBytesPerSecond /= seconds
		load.WrittenBytesPerSecond /= seconds
		list.Loads = append(list.Loads, load)
	}
	return list, err
}

func (m *meter) updateMeasurements(update func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update()
	m.isMeasuring.Store(len(m.measurements) > 0)
}
