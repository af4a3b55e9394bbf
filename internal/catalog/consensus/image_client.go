package consensus

import (
	"context"
	"io"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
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
	reader := &imageReader{
		environment: e, address: address, streamID: response.StreamId, nextChunk: make(chan chunkResult, 1),
	}
	go reader.fetchChunk(0)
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

// imageReader reads a remote stream one chunk ahead, so that the sender works while the receiver does.
type imageReader struct {
	environment      *environment
	address          string
	streamID, offset uint64
	chunk            *buffer.Buffer
	// unread is the rest of chunk.
	unread []byte
	// nextChunk receives the result of the call in progress.
	nextChunk chan chunkResult
	// err follows unread. No call is in progress once it is set.
	err error
}

type chunkResult struct {
	chunk *buffer.Buffer
	err   error
}

func (r *imageReader) Read(destination []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.err = r.receiveChunk()
	}
	size := copy(destination, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}

func (r *imageReader) receiveChunk() error {
	r.chunk.Release()
	result := <-r.nextChunk
	if result.err != nil {
		return result.err
	}
	r.chunk = result.chunk
	if r.chunk != nil {
		r.unread = r.chunk.Bytes
	}
	if len(r.unread) < imageChunkSize {
		return io.EOF
	}
	r.offset += uint64(len(r.unread))
	go r.fetchChunk(r.offset)
	return nil
}

func (r *imageReader) fetchChunk(offset uint64) {
	ctx, cancel := context.WithTimeout(r.environment.ctx, imageCallTimeout)
	defer cancel()
	request := &consensuspb.ReadImageRequest{StreamId: r.streamID, Offset: offset}
	_, chunk, err := readImage.CallWithPayload(ctx, r.environment.caller, r.address, request, nil)
	r.nextChunk <- chunkResult{chunk, err}
}
