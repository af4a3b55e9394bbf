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
	for position := 0; position < source.Length; {
		offset, length := source.LocateRun(position)
		count, err := unix.Pread(source.Descriptor, chunk.Bytes[:min(length, fileChunkSize)], offset)
		if count <= 0 {
			return os.NewSyscallError("pread", cmp.Or(err, io.ErrUnexpectedEOF))
		}
		if err := s.writeParts(chunk.Bytes[:count]); err != nil {
			return err
		}
		position += count
	}
	return nil
}

func (s *rawSocket) sendFile(source buffer.FileRange) (sendError error) {
	position := 0
	pollError := s.raw.Write(func(socket uintptr) bool {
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
