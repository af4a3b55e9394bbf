package consensus

import (
	"context"
	"io"
	"time"

	"github.com/timbrel-animation/cowstore/internal/buffer"
	"github.com/timbrel-animation/cowstore/internal/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/consensus/raftlog"
)

// imageCallTimeout bounds each call, not the transfer.
const imageCallTimeout = 10 * time.Second

// FetchImage implements core.Environment.
func (e *environment) FetchImage(address string, request *consensuspb.ImageRequest) (*core.Image, error) {
	ctx, cancel := context.WithTimeout(e.ctx, imageCallTimeout)
	defer cancel()
	response, err := openImage.Call(ctx, e.caller, address, request)
	if err != nil {
		return nil, err
	}
	reader := &imageReader{environment: e, address: address, streamID: response.StreamId}
	encoded := make([]byte, response.EntriesSize)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return nil, err
	}
	entries, err := raftlog.DecodeEntries(encoded, response.Header.GetBaseIndex()+1)
	if err != nil {
		return nil, err
	}
	return &core.Image{Header: response.Header, Entries: entries, Snapshot: io.NopCloser(reader)}, nil
}

// imageReader reads a remote stream one chunk at a time.
type imageReader struct {
	environment      *environment
	address          string
	streamID, offset uint64
	chunk            *buffer.Buffer
	// unread is the rest of chunk.
	unread      []byte
	isLastChunk bool
}

func (r *imageReader) Read(destination []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.isLastChunk {
			return 0, io.EOF
		}
		if err := r.fetchChunk(); err != nil {
			return 0, err
		}
	}
	size := copy(destination, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}

func (r *imageReader) fetchChunk() (err error) {
	ctx, cancel := context.WithTimeout(r.environment.ctx, imageCallTimeout)
	defer cancel()
	r.chunk.Release()
	request := &consensuspb.ReadImageRequest{StreamId: r.streamID, Offset: r.offset}
	if _, r.chunk, err = readImage.CallWithPayload(ctx, r.environment.caller, r.address, request, nil); err != nil {
		return err
	}
	if r.chunk != nil {
		r.unread = r.chunk.Bytes
	}
	r.offset += uint64(len(r.unread))
	r.isLastChunk = len(r.unread) < imageChunkSize
	return nil
}
