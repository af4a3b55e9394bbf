package consensus

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	imageChunkSize = 1 << 20
	// imageIdleTimeout releases the snapshot of a reader that has failed.
	imageIdleTimeout = time.Minute
)

var (
	openImage = rpc.NewMethod[consensuspb.ImageRequest, consensuspb.OpenImageResponse](131,
		"OpenImage", rpc.RoleServer, rpc.KindCatalog, rpc.KindUnlisted)
	readImage = rpc.NewMethod[consensuspb.ReadImageRequest, protocol.Empty](132,
		"ReadImage", rpc.RoleServer, rpc.KindCatalog, rpc.KindUnlisted)
)

// imageServer holds the images that other replicas are reading, at most one for each.
type imageServer struct {
	ctx     context.Context
	cancel  context.CancelFunc
	closers sync.WaitGroup
	// streams maps a stream ID to its *imageStream.
	streams sync.Map
}

type imageStream struct {
	id            uint64
	readerAddress string
	image         *core.Image
	// cancel closes the stream without waiting for a read in progress.
	cancel    context.CancelFunc
	idleTimer *time.Timer

	mutex    sync.Mutex // guards the fields below
	content  io.Reader
	offset   uint64
	isClosed bool
}

func newImageServer() *imageServer {
	ctx, cancel := context.WithCancel(context.Background())
	return &imageServer{ctx: ctx, cancel: cancel}
}

func (r *Replica) handleOpenImage(
	ctx context.Context, request *consensuspb.ImageRequest,
) (*consensuspb.OpenImageResponse, error) {
	request.FromName = rpc.GetPeer(ctx).Name
	stream, err := callNode(ctx, r, errcode.Unavailable, func(complete func(*imageStream, error)) {
		r.node.OpenImage(request, func(image *core.Image, err error) {
			if err != nil {
				complete(nil, err)
				return
			}
			// The server owns the image even if ctx has ended.
			complete(r.images.addStream(request.FromAddress, image), nil)
		})
	})
	if err != nil {
		return nil, err
	}
	entries := raftlog.AppendEntries(nil, stream.image.Entries)
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.content = io.MultiReader(bytes.NewReader(entries), stream.image.Snapshot)
	return &consensuspb.OpenImageResponse{
		StreamId: stream.id, Header: stream.image.Header, EntriesSize: uint64(len(entries)),
	}, nil
}

// addStream does not block.
func (s *imageServer) addStream(readerAddress string, image *core.Image) *imageStream {
	for _, value := range s.streams.Range {
		if earlier := value.(*imageStream); earlier.readerAddress == readerAddress {
			earlier.cancel()
		}
	}
	ctx, cancel := context.WithCancel(s.ctx)
	stream := &imageStream{
		id:            rand.Uint64(),
		readerAddress: readerAddress,
		image:         image,
		cancel:        cancel,
		idleTimer:     time.AfterFunc(imageIdleTimeout, cancel),
	}
	s.streams.Store(stream.id, stream)
	s.closers.Go(func() {
		<-ctx.Done()
		s.streams.Delete(stream.id)
		stream.mutex.Lock()
		defer stream.mutex.Unlock()
		stream.isClosed = true
		stream.idleTimer.Stop()
		_ = image.Snapshot.Close() // The snapshot was only read.
	})
	return stream
}

func (s *imageServer) readChunk(
	_ context.Context, request *consensuspb.ReadImageRequest, _ []byte,
) (*protocol.Empty, *buffer.Buffer, error) {
	value, found := s.streams.Load(request.StreamId)
	if !found {
		return nil, nil, errcode.NotFound.Errorf("image stream_id=%d is not open", request.StreamId)
	}
	stream := value.(*imageStream)
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.isClosed || request.Offset != stream.offset {
		return nil, nil, errcode.NotFound.Errorf("image stream_id=%d is not open at offset=%d",
			request.StreamId, request.Offset)
	}
	stream.idleTimer.Reset(imageIdleTimeout)
	chunk := buffer.Get(imageChunkSize + bytes.MinRead)
	content := bytes.NewBuffer(chunk.Bytes[:0])
	size, err := io.CopyN(content, stream.content, imageChunkSize)
	if err != nil && !errors.Is(err, io.EOF) {
		stream.cancel()
		return nil, nil, err
	}
	if size < imageChunkSize {
		stream.cancel()
	}
	stream.offset += uint64(size)
	chunk.Bytes = content.Bytes()
	return nil, chunk, nil
}

// close returns once every snapshot is closed.
func (s *imageServer) close() {
	s.cancel()
	s.closers.Wait()
}
