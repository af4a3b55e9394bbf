package transport

import (
	"errors"
	"io"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// fastFrameTimeout is the time in which a request must arrive while slow ones hold their whole share of the memory.
const fastFrameTimeout = 2 * time.Second

var errSlowFrame = errors.New("the frame has not arrived within fastFrameTimeout")

// fastFrameReader fails with errSlowFrame after deadline. The stream stays usable.
type fastFrameReader struct {
	io.LimitedReader
	deadline time.Time
}

func (r *fastFrameReader) Read(destination []byte) (int, error) {
	if time.Now().After(r.deadline) {
		return 0, errSlowFrame
	}
	return r.LimitedReader.Read(destination)
}

// receiveAdmittedContent keeps the frames of slow links from taking the memory that others need. With errSlowFrame,
// unreadSize bytes of the frame remain in the stream.
func (s *Server) receiveAdmittedContent(
	client *stream, header frameHeader,
) (request rpc.Message, unreadSize int, err error) {
	size, slowMemory := int64(header.bodyLength+header.payloadLength), s.slowRequestMemory
	if header.payloadLength > 0 {
		slowMemory = s.slowPayloadMemory
	}
	switch {
	case int64(client.reader.Buffered()) >= size:
	case slowMemory.TryAcquire(size):
		defer slowMemory.Release(size)
	default:
		reader := &fastFrameReader{io.LimitedReader{R: client.reader, N: size}, time.Now().Add(fastFrameTimeout)}
		request, err = receiveContent(client, reader, header)
		return request, int(reader.N), err
	}
	request, err = receiveContent(client, client.reader, header)
	return request, 0, err
}

// receiveContent reads a request through reader, and fails if no byte arrives from client for transferTimeout.
func receiveContent(client *stream, reader io.Reader, header frameHeader) (rpc.Message, error) {
	if client.reader.Buffered() >= header.bodyLength+header.payloadLength {
		return readFrameContent(reader, header)
	}
	client.socket.readTimeout = transferTimeout
	request, err := readFrameContent(reader, header)
	client.socket.readTimeout = 0
	if err = errors.Join(err, client.socket.SetReadDeadline(time.Time{})); err != nil {
		request.Payload.Release()
		return rpc.Message{}, err
	}
	return request, nil
}

// refuseRequest first discards the unreadSize bytes that remain of the request.
func refuseRequest(client *stream, header frameHeader, unreadSize int) error {
	if _, err := client.reader.Discard(unreadSize); err != nil {
		return err
	}
	refusal := errcode.Overloaded.Errorf("the node at %s is overloaded: retry later", client.socket.LocalAddr())
	respond(client, header, rpc.Message{}, refusal)
	return nil
}
