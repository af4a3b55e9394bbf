// Package protocodec encodes protobuf messages, without reflection if the Makefile runs vtprotobuf for their type.
// Unlike package proto, that code checks no string for UTF-8, keeps unknown fields, and sorts no map.
package protocodec

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// Generated is implemented by the messages that have generated codecs.
type Generated interface {
	SizeVT() int
	MarshalToSizedBufferVT(output []byte) (int, error)
	UnmarshalVT(encoded []byte) error
}

// AppendMessage appends the encoding of message, which is a proto.Message.
func AppendMessage(buffer []byte, message any) ([]byte, error) {
	codec, ok := message.(Generated)
	if !ok {
		return proto.MarshalOptions{Deterministic: true}.MarshalAppend(buffer, message.(proto.Message))
	}
	start, size := len(buffer), codec.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	_, err := codec.MarshalToSizedBufferVT(buffer[start:])
	return buffer, err
}

// DecodeMessage fills message, which is an empty proto.Message.
func DecodeMessage(encoded []byte, message any) error {
	if codec, ok := message.(Generated); ok {
		return codec.UnmarshalVT(encoded)
	}
	return proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}.Unmarshal(encoded, message.(proto.Message))
}
