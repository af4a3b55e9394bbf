package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	readBufferSize = 4 << 10
	// maximumQueuedSize bounds the small frames that wait for the current write and then share one system call.
	maximumQueuedSize = 64 << 10
)

// errNotSent marks a failure before any byte of the frame was written or queued.
var errNotSent = errors.New("not sent")

// stream reads and writes the frames of one connection. One goroutine reads; any number write.
type stream struct {
	socket *rawSocket
	reader *bufio.Reader
	// secure and records are nil without TLS.
	secure   *tls.Conn
	records  *recordBatcher
	watchdog writeWatchdog
	pacer    flushPacer

	// writePermit is full while a goroutine writes. It is emptied only with mutex held and nothing queued.
	writePermit chan struct{}
	mutex       sync.Mutex
	queued      []byte
	// batch has the frames that leave with the next write, or when batchTimer expires. That is nil without any.
	batch      []byte
	batchTimer *time.Timer
	// newestGroup is nil before the first joinGroup.
	newestGroup *requestGroup
}

// newStream wraps socket with startTLS (tls.Client or tls.Server) unless config is nil.
func newStream(socket net.Conn, config *tls.Config, startTLS func(net.Conn, *tls.Config) *tls.Conn) *stream {
	s := &stream{writePermit: make(chan struct{}, 1)}
	s.socket = newRawSocket(socket, s.watchdog.arm)
	s.watchdog.socket = s.socket
	var plaintext io.Reader = s.socket
	if config != nil {
		s.records = &recordBatcher{rawSocket: s.socket}
		s.secure = startTLS(s.records, config)
		plaintext = s.secure
	}
	s.reader = bufio.NewReaderSize(plaintext, readBufferSize)
	return s
}

func prepareTLS(config *tls.Config) *tls.Config {
	if config = config.Clone(); config != nil {
		config.DynamicRecordSizingDisabled = true
	}
	return config
}

// close fails every blocked read and write.
func (s *stream) close() { _ = s.socket.Close() }

// sendFrame writes in the calling goroutine, which saves a wake-up for each frame.
func (s *stream) sendFrame(ctx context.Context, header frameHeader, body []byte, payload [][]byte) error {
	head := encodeFrameHead(header, body, sumLengths(payload))
	if len(payload) > 0 {
		header.batchDelay = 0
	}
	if s.addToBatch(head, header) || len(payload) == 0 && s.queueIfBusy(head) {
		return nil
	}
	return s.runExclusiveWrite(ctx, func() error {
		return s.writeParts(append([][]byte{s.takeBatch(), head}, payload...)...)
	})
}

// runExclusiveWrite calls write, which sends whole frames, with the write permit.
func (s *stream) runExclusiveWrite(ctx context.Context, write func() error) error {
	select {
	case s.writePermit <- struct{}{}:
	case <-ctx.Done():
		return errNotSent
	}
	defer s.finishWrite()
	return s.watchdog.superviseWrite(ctx, write)
}

func (s *stream) isWriting() bool { return len(s.writePermit) > 0 }

func (s *stream) queueIfBusy(frame []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isWriting() || len(s.queued)+len(frame) > maximumQueuedSize {
		return false
	}
	s.queued = append(s.queued, frame...)
	return true
}

// finishWrite releases the write permit, or passes it to a goroutine that writes the queued frames when they are due.
func (s *stream) finishWrite() {
	if delay := s.pacer.recordWrite(); delay > 0 {
		time.AfterFunc(delay, func() { s.writeQueuedFrames(s.takeQueuedOrRelease()) })
	} else if frames := s.takeQueuedOrRelease(); frames != nil {
		go s.writeQueuedFrames(frames)
	}
}

func (s *stream) writeQueuedFrames(frames []byte) {
	for ; frames != nil; frames = s.takeQueuedOrRelease() {
		// A failure closes the connection, which the reader reports to the senders.
		_ = s.watchdog.superviseWrite(context.Background(), func() error { return s.writeParts(s.takeBatch(), frames) })
		time.Sleep(s.pacer.recordWrite())
	}
}

func (s *stream) takeQueuedOrRelease() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frames := s.queued
	s.queued = nil
	if frames == nil {
		<-s.writePermit
	}
	return frames
}

func (s *stream) writeParts(parts ...[]byte) (err error) {
	if s.secure == nil {
		return s.socket.writeAll(parts...)
	}
	s.records.beginBatch(sumLengths(parts))
	for index := 0; index < len(parts) && err == nil; index++ {
		_, err = s.secure.Write(parts[index])
	}
	return errors.Join(err, s.records.endBatch())
}

// sendResponse answers a request with message, or with failure if that is not nil.
func (s *stream) sendResponse(ctx context.Context, request frameHeader, message rpc.Message, failure error) error {
	header := frameHeader{
		kind: kindResponse, requestID: request.requestID, batchDelay: request.batchDelay, group: request.group,
	}
	if failure != nil {
		body, err := proto.Marshal(protocol.EncodeError(failure))
		if err != nil {
			return err
		}
		header.kind = kindError
		return s.sendFrame(ctx, header, body, nil)
	}
	var payload [][]byte
	if message.Payload != nil {
		defer message.Payload.Release()
		payload = [][]byte{message.Payload.Bytes}
	}
	return s.sendFrame(ctx, header, message.Body, payload)
}

// response is a handler's result.
type response struct {
	message rpc.Message
	failure error
}

func (s *stream) readResponse() (requestID uint32, result response, err error) {
	header, err := readFrameHeader(s.reader)
	if err != nil {
		return 0, response{}, err
	}
	message, err := readFrameContent(responseReader{s}, header)
	if err != nil || header.kind == kindResponse {
		return header.requestID, response{message: message}, err
	}
	if header.kind != kindError {
		return 0, response{}, errcode.Corrupt.Errorf("frame has kind=%d, expected a response", header.kind)
	}
	var failure protocol.Error
	err = proto.Unmarshal(message.Body, &failure)
	return header.requestID, response{failure: failure.Decode()}, err
}
