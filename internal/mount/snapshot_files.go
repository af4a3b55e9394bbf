package mount

import (
	"errors"
	"io"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/timbrel-animation/cowstore"
)

// maxIdleReaderCount files keep their read-ahead between two requests on a mount that has no handles.
const maxIdleReaderCount = 256

// snapshotReader is shared by the handles and the requests of one node.
type snapshotReader struct {
	*cowstore.Reader
	nodeID      uint64
	listExtents func() ([]cowstore.Range, error)
	// userCount is guarded by the mutex of snapshotReaders.
	userCount int
}

// snapshotReaders holds the readers by node ID.
type snapshotReaders struct {
	mutex  sync.Mutex
	byNode map[uint64]*snapshotReader
	// idle has the readers that were kept without a user.
	idle *simplelru.LRU[uint64, *snapshotReader]
}

func newSnapshotReaders() *snapshotReaders {
	r := &snapshotReaders{byNode: map[uint64]*snapshotReader{}}
	r.idle, _ = simplelru.NewLRU(maxIdleReaderCount, func(_ uint64, reader *snapshotReader) { r.closeIfUnused(reader) })
	return r
}

// acquireReader adds a user to the node's reader. It takes over opened, and returns nil if that is nil and needed.
func (r *snapshotReaders) acquireReader(nodeID uint64, opened *cowstore.Reader) *snapshotReader {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reader := r.byNode[nodeID]
	switch {
	case reader == nil && opened == nil:
		return nil
	case reader == nil:
		reader = &snapshotReader{Reader: opened, nodeID: nodeID, listExtents: cacheExtents(opened)}
		r.byNode[nodeID] = reader
	case opened != nil:
		opened.Close()
	}
	reader.userCount++
	r.idle.Remove(nodeID)
	return reader
}

func cacheExtents(reader *cowstore.Reader) func() ([]cowstore.Range, error) {
	var mutex sync.Mutex
	var extents []cowstore.Range
	return func() (_ []cowstore.Range, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if extents == nil {
			extents, err = reader.ListExtents()
		}
		return extents, err
	}
}

func (r *snapshotReaders) releaseReader(nodeID uint64, isKept bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reader := r.byNode[nodeID]
	if reader.userCount--; reader.userCount == 0 && isKept {
		r.idle.Add(nodeID, reader)
	} else {
		r.closeIfUnused(reader)
	}
}

func (r *snapshotReaders) closeIdleReaders() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.idle.Purge()
}

// closeIfUnused requires the mutex.
func (r *snapshotReaders) closeIfUnused(reader *snapshotReader) {
	if reader.userCount == 0 {
		reader.Close()
		delete(r.byNode, reader.nodeID)
	}
}

// acquireReader needs no round trip while the mount's lease holds the snapshot.
func (h *snapshotHandler) acquireReader(n *snapshotNode) (reader *snapshotReader, err error) {
	if reader = h.snapshotReaders.acquireReader(n.id, nil); reader != nil {
		return reader, nil
	}
	err = n.useEntry(h.ctx, "", func(entry cowstore.ViewEntry) error {
		opened, err := entry.Open(h.fileCtx)
		if err == nil {
			reader = h.snapshotReaders.acquireReader(n.id, opened)
		}
		return wrapError(err, cowstore.ErrLimitExceeded, errOpenLimit)
	})
	return reader, err
}

// serveReader runs handle with the reader of the request's file.
func (h *snapshotHandler) serveReader(header *fuse.InHeader, handle func(*snapshotReader) error) fuse.Status {
	return h.serveNode(header, h.fileTimeout, func(n *snapshotNode) error {
		reader, err := h.acquireReader(n)
		if err != nil {
			return err
		}
		defer h.snapshotReaders.releaseReader(n.id, h.isWholeMount)
		return handle(reader)
	}, nil)
}

// The remaining methods implement fuse.RawFileSystem.

// Open pins the version on a live mount, so that it outlasts the snapshot.
func (h *snapshotHandler) Open(_ cancellation, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	switch {
	case h.isWholeMount:
		return fuse.ENOSYS
	case in.Flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY:
		return fuse.EROFS
	}
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	return h.serveNode(&in.InHeader, h.timeout, func(n *snapshotNode) error {
		_, err := h.acquireReader(n)
		return err
	}, func() { h.snapshotReaders.releaseReader(in.NodeId, false) })
}

func (h *snapshotHandler) Release(_ cancellation, in *fuse.ReleaseIn) {
	if !h.isWholeMount {
		h.snapshotReaders.releaseReader(in.NodeId, false)
	}
}

func (h *snapshotHandler) Flush(cancellation, *fuse.FlushIn) fuse.Status {
	if h.isWholeMount {
		return fuse.ENOSYS
	}
	return fuse.OK
}

func (h *snapshotHandler) Read(_ cancellation, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	var count int
	status := h.serveReader(&in.InHeader, func(reader *snapshotReader) (err error) {
		// The kernel takes a short read for the end of the file, so an error discards the bytes before it.
		if count, err = reader.ReadAt(buffer[:in.Size], int64(in.Offset)); errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	if !status.Ok() {
		return nil, status
	}
	return fuse.ReadResultData(buffer[:count]), fuse.OK
}

func (h *snapshotHandler) Lseek(_ cancellation, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	return h.serveReader(&in.InHeader, func(reader *snapshotReader) error {
		extents, err := reader.listExtents()
		if err != nil {
			return err
		}
		return seekInExtents(extents, reader.Size(), in, out)
	})
}
