package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rlimit"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// MaxServerConnections bounds the connections that one node accepts.
	MaxServerConnections   = 50_000
	maxReservedDescriptors = 8192
	// requestMemoryLimit bounds the requests in progress, each counted as its size plus requestOverhead. Those with a
	// payload have a separate limit, so that they delay no others.
	requestMemoryLimit = 96 << 20
	requestOverhead    = 4 << 10
	// admissionTimeout is how long a request waits for memory before it is refused.
	admissionTimeout = time.Second
	// transferTimeout bounds a stall within a frame, so that a client cannot hold memory without progress.
	transferTimeout  = 30 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// ServerOptions configure a Server.
type ServerOptions struct {
	// TLS must verify client certificates. It is nil in an insecure cluster.
	TLS       *tls.Config
	ClusterID string
	Logger    *slog.Logger
	// GetLevel, if set, returns the feature level that callers must support.
	GetLevel func() feature.Level
	// QueuedBytes is the memory for payloads in the queues of the node's disks, which bound it themselves. It adds to the
	// limits on both requests and responses.
	QueuedBytes int64
	// QueuedRequestCount is the number of small requests that the node's own queues bound. It adds to that limit too.
	QueuedRequestCount int64
	// AddPendingRequests, if set, receives 1 when the transfer of a client's large request or response begins, and -1
	// when it has ended.
	AddPendingRequests func(ctx context.Context, difference int64)
	// GetProxyFlushInterval, if set, returns how long the response to a forwarded request may wait for the others of its
	// requestGroup.
	GetProxyFlushInterval func() time.Duration
}

// Server executes the requests of many connections.
type Server struct {
	mux           *rpc.Mux
	options       ServerOptions
	connections   *semaphore.Weighted
	requestMemory *semaphore.Weighted
	// nodeRequestMemory replaces requestMemory for other nodes. A connection's requests wait for memory one at a time,
	// so a proxy would otherwise get the share of a single client.
	nodeRequestMemory *semaphore.Weighted
	payloadMemory     *semaphore.Weighted
	responseMemory    *sharedMemory
	// These are the parts of requestMemory and payloadMemory for frames that may take any time to arrive.
	slowRequestMemory, slowPayloadMemory *semaphore.Weighted
	// clients has the *stream of each open connection as a key.
	clients    sync.Map
	goroutines sync.WaitGroup
	refusalLog rate.Sometimes
	handshakes handshakeSlots
	// connectionCount includes the closed connections.
	connectionCount atomic.Uint64
}

// computeConnectionLimit leaves descriptors to the node's files.
func computeConnectionLimit(descriptorLimit int) int64 {
	return int64(min(MaxServerConnections, descriptorLimit-min(descriptorLimit/2, maxReservedDescriptors)))
}

// NewServer returns a Server for the handlers in mux.
func NewServer(mux *rpc.Mux, options ServerOptions) *Server {
	options.TLS = prepareTLS(options.TLS)
	return &Server{
		mux:               mux,
		options:           options,
		connections:       semaphore.NewWeighted(computeConnectionLimit(rlimit.GetDescriptorLimit())),
		requestMemory:     semaphore.NewWeighted(requestMemoryLimit + options.QueuedRequestCount*requestOverhead),
		nodeRequestMemory: semaphore.NewWeighted(requestMemoryLimit),
		payloadMemory:     semaphore.NewWeighted(requestMemoryLimit + options.QueuedBytes),
		responseMemory:    newSharedMemory(responseMemoryLimit + options.QueuedBytes),
		slowRequestMemory: semaphore.NewWeighted(requestMemoryLimit / 2),
		slowPayloadMemory: semaphore.NewWeighted((requestMemoryLimit + options.QueuedBytes) / 2),
		handshakes:        newHandshakeSlots(),
		refusalLog:        rate.Sometimes{Interval: time.Minute},
	}
}

// Serve accepts connections until ctx ends. It then closes listener, waits for the handlers and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer s.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	s.goroutines.Go(func() { s.evictStalledClients(ctx) })
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.goroutines.Go(func() { s.serveSocket(ctx, socket) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.options.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) serveSocket(serverContext context.Context, socket net.Conn) {
	ctx, cancel := context.WithCancel(serverContext)
	defer cancel()
	client := newStream(socket, s.options.TLS, tls.Server)
	client.watchdog.timeout = transferTimeout
	context.AfterFunc(ctx, client.close)
	if !s.connections.TryAcquire(1) {
		return
	}
	defer s.connections.Release(1)
	s.clients.Store(client, nil)
	defer s.clients.Delete(client)

	callerContext, err := client.acceptHello(ctx, s)
	connectionMemory := semaphore.NewWeighted(connectionResponseLimit)
	requests := &requestTable{contexts: map[uint32]*requestContext{}}
	for err == nil {
		var execute func()
		if execute, err = s.receiveRequest(callerContext, client, connectionMemory, requests); execute != nil {
			requests.executions.Add(1)
			runOnWorker(execute)
		}
	}
	if !errors.Is(err, io.EOF) && ctx.Err() == nil {
		s.options.Logger.Debug("connection failed", "remote_address", socket.RemoteAddr().String(), "error", err)
	}
	cancel()
	s.goroutines.Go(requests.executions.Wait)
}

// receiveRequest reads one request. It returns the function that executes it, unless it has already been handled.
func (s *Server) receiveRequest(
	ctx context.Context, client *stream, connectionMemory *semaphore.Weighted, requests *requestTable,
) (execute func(), err error) {
	header, err := readFrameHeader(client.reader)
	if err != nil {
		return nil, err
	}
	if header.kind != kindRequest && header.kind != kindForwarded && header.kind != kindOneWay {
		return nil, errcode.Corrupt.Errorf("frame has kind=%d, expected a request", header.kind)
	}
	if header.kind == kindOneWay && header.method == cancelMethodID && header.bodyLength+header.payloadLength == 0 {
		requests.cancelRequest(header.requestID)
		return nil, nil
	}
	// Consensus messages bypass admission, because the requests that hold the memory wait for them.
	if header.kind == kindOneWay && rpc.GetPeer(ctx).Role == rpc.RoleServer {
		request, err := receiveContent(client, client.reader, header)
		if err == nil {
			_, _ = s.dispatch(ctx, header, request)
			request.Payload.Release()
		}
		return nil, err
	}

	size := header.bodyLength + header.payloadLength
	cost, memory := int64(size+requestOverhead), s.requestMemory
	if header.payloadLength > 0 {
		memory = s.payloadMemory
	} else if rpc.GetPeer(ctx).Role == rpc.RoleServer {
		memory = s.nodeRequestMemory
	}
	if !admitRequest(ctx, memory, cost) {
		return nil, refuseRequest(client, header, size)
	}
	request, unreadSize, err := s.receiveObservedContent(ctx, client, header)
	if err != nil {
		memory.Release(cost)
		if errors.Is(err, errSlowFrame) {
			err = refuseRequest(client, header, unreadSize)
		}
		return nil, err
	}
	if s.executeInline(ctx, client, header, request) {
		memory.Release(cost)
		return nil, nil
	}
	if header.kind == kindForwarded && s.options.GetProxyFlushInterval != nil {
		header.group = client.joinGroup()
	}
	handlerContext := requests.addRequest(ctx, header)
	return func() {
		defer requests.executions.Done()
		defer memory.Release(cost)
		responder := &responder{
			responseReservation: responseReservation{connectionMemory: connectionMemory, serverMemory: s.responseMemory},
			requestPayload:      request.Payload,
		}
		defer responder.finishResponse()
		start := sched.System.Now()
		message, failure := s.dispatch(rpc.WithResponder(handlerContext, responder), header, request)
		if header.group != nil && sched.System.Now()-start < rpc.MaxBatchedLatency {
			header.batchDelay = s.options.GetProxyFlushInterval()
		}
		responder.holdUntilSent()
		requests.cancelRequest(header.requestID)
		responder.requestPayload.Release()
		if responder.file == nil {
			s.sendObservedResponse(ctx, client, header, message, failure)
			return
		}
		defer responder.file.Release()
		_ = client.sendFileResponse(header.requestID, message.Body, *responder.file)
	}, nil
}

func (s *Server) receiveObservedContent(
	ctx context.Context, client *stream, header frameHeader,
) (request rpc.Message, unreadSize int, err error) {
	if s.isTransferObserved(ctx, header.bodyLength) {
		s.options.AddPendingRequests(ctx, 1)
		defer s.options.AddPendingRequests(ctx, -1)
	}
	return s.receiveAdmittedContent(client, header)
}

func (s *Server) sendObservedResponse(
	ctx context.Context, client *stream, header frameHeader, message rpc.Message, failure error,
) {
	if s.isTransferObserved(ctx, len(message.Body)) {
		s.options.AddPendingRequests(ctx, 1)
		defer s.options.AddPendingRequests(ctx, -1)
	}
	respond(client, header, message, failure)
}

// isTransferObserved reports whether AddPendingRequests counts a frame whose body has bodyLength bytes.
func (s *Server) isTransferObserved(ctx context.Context, bodyLength int) bool {
	const tlsRecordSize = 16 << 10
	return s.options.AddPendingRequests != nil && bodyLength > tlsRecordSize && rpc.GetPeer(ctx).Role != rpc.RoleServer
}

// executeInline reports whether it has answered the request.
func (s *Server) executeInline(ctx context.Context, client *stream, header frameHeader, request rpc.Message) bool {
	// Behind another write, the response would hold up the connection's next request for an unknown time.
	if request.Payload != nil || !s.mux.AllowsInline(header.method) || client.isWriting() {
		return false
	}
	message, failure := s.dispatch(rpc.WithInline(ctx), header, request)
	if errors.Is(failure, rpc.ErrWouldBlock) {
		return false
	}
	s.sendObservedResponse(ctx, client, header, message, failure)
	return true
}

func admitRequest(ctx context.Context, memory *semaphore.Weighted, cost int64) bool {
	if memory.TryAcquire(cost) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	return memory.Acquire(ctx, cost) == nil
}

func (s *Server) dispatch(ctx context.Context, header frameHeader, request rpc.Message) (rpc.Message, error) {
	var payload []byte
	if request.Payload != nil {
		payload = request.Payload.Bytes
	}
	ctx, body, err := openEnvelope(ctx, header, request.Body)
	if err != nil {
		return rpc.Message{}, err
	}
	// The level may have risen since the handshake. After such a refusal, v0.3.0 calls GetSettings, and if that is
	// refused too, reports that the node is no catalog replica.
	if err := s.checkCallerLevel(ctx); err != nil && header.method != protocol.GetSettings.ID {
		return rpc.Message{}, err
	}
	return s.mux.Dispatch(ctx, header.method, body, payload)
}

func respond(client *stream, header frameHeader, message rpc.Message, failure error) {
	// A write that fails or exceeds transferTimeout closes the connection, which ends serveSocket.
	_ = client.sendResponse(context.Background(), header, message, failure)
}
