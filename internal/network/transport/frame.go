// Package transport carries RPCs over multiplexed TCP connections, with or without mutual TLS.
//
// Payloads go from the caller's slices to the socket and from the socket into one pooled buffer. General RPC libraries
// copy them several times, which would make the network the largest CPU cost of a publish (journal/transport.md).
package transport

import (
	"bufio"
	"encoding/binary"
	"io"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

type frameKind uint8

const (
	kindHello frameKind = iota + 1
	kindRequest
	kindOneWay
	kindResponse
	// kindError is a response whose body is a protocol.Error.
	kindError
	// kindForwarded is a request whose body begins with its origin. v0.3.0 closes the connection at this kind.
	kindForwarded
)

const (
	frameMagic      = 0xc5
	frameHeaderSize = 20
	maximumTimeout  = 24 * time.Hour
)

// frameHeader precedes each body and payload. docs/internals/formats/protocol.md has the layout.
type frameHeader struct {
	kind          frameKind
	method        uint16
	requestID     uint32
	timeout       time.Duration
	bodyLength    int
	payloadLength int
	// batchDelay and group are not encoded. A sender may hold the frame for batchDelay, unless it is the last of group.
	batchDelay time.Duration
	group      *requestGroup
}

func (h frameHeader) getBodyLimit() int {
	if h.kind == kindForwarded {
		return rpc.MaxMessageSize + maximumHelloSize
	}
	return rpc.MaxMessageSize
}

// encodeFrameHead returns the header, with its lengths filled in, followed by body.
func encodeFrameHead(header frameHeader, body []byte, payloadLength int) []byte {
	head := append(make([]byte, 0, frameHeaderSize+len(body)), frameMagic, byte(header.kind))
	head = binary.LittleEndian.AppendUint16(head, header.method)
	head = binary.LittleEndian.AppendUint32(head, header.requestID)
	head = binary.LittleEndian.AppendUint32(head, uint32(header.timeout.Milliseconds()))
	head = binary.LittleEndian.AppendUint32(head, uint32(len(body)))
	head = binary.LittleEndian.AppendUint32(head, uint32(payloadLength))
	return append(head, body...)
}

func sumLengths(parts [][]byte) (total int) {
	for _, part := range parts {
		total += len(part)
	}
	return total
}

func readFrameHeader(reader *bufio.Reader) (frameHeader, error) {
	encoded, err := reader.Peek(frameHeaderSize)
	if err != nil {
		return frameHeader{}, err
	}
	header := frameHeader{
		kind:          frameKind(encoded[1]),
		method:        binary.LittleEndian.Uint16(encoded[2:]),
		requestID:     binary.LittleEndian.Uint32(encoded[4:]),
		timeout:       time.Duration(binary.LittleEndian.Uint32(encoded[8:])) * time.Millisecond,
		bodyLength:    int(binary.LittleEndian.Uint32(encoded[12:])),
		payloadLength: int(binary.LittleEndian.Uint32(encoded[16:])),
	}
	if encoded[0] != frameMagic || header.kind < kindHello || header.kind > kindForwarded {
		return frameHeader{}, errcode.Corrupt.Errorf("header=%x is not a cowstore frame", encoded)
	}
	if header.bodyLength > header.getBodyLimit() || header.payloadLength > rpc.MaxPayloadSize {
		return frameHeader{}, errcode.LimitExceeded.Errorf(
			"frame has body_length=%d payload_length=%d, the limits are %d and %d",
			header.bodyLength, header.payloadLength, header.getBodyLimit(), rpc.MaxPayloadSize)
	}
	_, err = reader.Discard(frameHeaderSize)
	return header, err
}

func readFrameContent(reader io.Reader, header frameHeader) (rpc.Message, error) {
	message := rpc.Message{Body: make([]byte, header.bodyLength)}
	_, err := io.ReadFull(reader, message.Body)
	if err == nil && header.payloadLength > 0 {
		message.Payload = buffer.Get(header.payloadLength)
		_, err = io.ReadFull(reader, message.Payload.Bytes)
	}
	return message, err
}
