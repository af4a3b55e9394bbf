package state

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// generatedCodec is implemented by the messages for which the Makefile runs vtprotobuf. It encodes like package proto,
// except for maps, which no row may have.
type generatedCodec interface {
	SizeVT() int
	MarshalToSizedBufferVT(output []byte) (int, error)
	UnmarshalVT(encoded []byte) error
}

func appendMessage(buffer []byte, message any) []byte {
	var err error
	if codec, ok := message.(generatedCodec); ok {
		start, size := len(buffer), codec.SizeVT()
		buffer = slices.Grow(buffer, size)[:start+size]
		_, err = codec.MarshalToSizedBufferVT(buffer[start:])
	} else {
		buffer, err = proto.MarshalOptions{Deterministic: true}.MarshalAppend(buffer, message.(proto.Message))
	}
	checkStorage(err)
	return buffer
}

// Merge omits the reset of a message that is already empty.
var unmarshalOptions = proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}

func unmarshalRow(encoded []byte, message any) error {
	if partial, ok := message.(interface{ TrimRow(encoded []byte) []byte }); ok {
		encoded = partial.TrimRow(encoded)
	}
	if codec, ok := message.(generatedCodec); ok {
		return codec.UnmarshalVT(encoded)
	}
	return unmarshalOptions.Unmarshal(encoded, message.(proto.Message))
}

// decodeCommand cannot use generatedCodec, which would keep a client's unknown fields, and so let them into the rows.
func decodeCommand[Request any](encoded []byte) *Request {
	request := new(Request)
	checkStorage(unmarshalOptions.Unmarshal(encoded, any(request).(proto.Message)))
	return request
}
