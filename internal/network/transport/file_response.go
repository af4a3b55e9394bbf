package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

// fileChunkSize keeps a chunk in the processor's cache from its read to its encryption.
const fileChunkSize = 128 << 10

// responder implements rpc.Responder for one request.
type responder struct {
	responseReservation
	file           *buffer.FileRange
	requestPayload *buffer.Buffer
	complete       func()
}

func (r *responder) SetCompletion(complete func()) { r.complete = complete }

func (r *responder) finishResponse() {
	r.release()
	if r.complete != nil {
		r.complete()
	}
}

func (r *responder) TakePayload() (payload *buffer.Buffer) {
	payload, r.requestPayload = r.requestPayload, nil
	return payload
}

func (r *responder) AttachFile(payload *buffer.FileRange) { r.file = payload }

// sendFileResponse answers a request with body, and with source as the payload.
func (s *stream) sendFileResponse(requestID uint32, body []byte, source buffer.FileRange) error {
	head := encodeFrameHead(frameHeader{kind: kindResponse, requestID: requestID}, body, source.Length)
	return s.runExclusiveWrite(context.Background(), func() error {
		if err := s.writeParts(head); err != nil {
			return err
		}
		if s.secure == nil {
			return s.socket.sendFile(source)
		}
		return s.copyFile(source)
	})
}

func (s *stream) copyFile(source buffer.FileRange) error {
	chunk := buffer.Get(fileChunkSize)
	defer chunk.Release()
	for position := 0; position < source.Length; position += fileChunkSize {
		part := chunk.Bytes[:min(fileChunkSize, source.Length-position)]
		if err := readFileRange(source, part, position); err != nil {
			return err
		}
		if err := s.writeParts(part); err != nil {
			return err
		}
	}
	return nil
}

// readFileRange fills destination with the bytes of source from position.
func readFileRange(source buffer.FileRange, destination []byte, position int) error {
	for len(destination) > 0 {
		offset, length := source.LocateRun(position)
		count, err := unix.Pread(source.Descriptor, destination[:min(length, len(destination))], offset)
		if count <= 0 {
			return os.NewSyscallError("pread", cmp.Or(err, io.ErrUnexpectedEOF))
		}
		destination, position = destination[count:], position+count
	}
	return nil
}

// setCork selects whether the socket holds back partial segments. A failure only costs segments.
func setCork(socket uintptr, value int) {
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_CORK, value)
}

func (s *rawSocket) sendFile(source buffer.FileRange) (sendError error) {
	position := 0
	pollError := s.raw.Write(func(socket uintptr) bool {
		// Each run would otherwise end in a short segment.
		setCork(socket, 1)
		defer setCork(socket, 0)
		for position < source.Length && sendError == nil {
			offset, length := source.LocateRun(position)
			count, err := unix.Sendfile(int(socket), source.Descriptor, &offset, length)
			switch {
			case errors.Is(err, unix.EAGAIN):
				s.recordReadiness(false)
				return false
			case count > 0:
				position += count
				s.recordReadiness(true)
			case !errors.Is(err, unix.EINTR):
				sendError = os.NewSyscallError("sendfile", cmp.Or(err, io.ErrUnexpectedEOF))
			}
		}
		return true
	})
	return cmp.Or(pollError, sendError)
}
