package mount

import (
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

func TestPanicInAWriteOrACloseAbandonsTheDraft(t *testing.T) {
	for _, kind := range []fileRequestKind{repeatableRequest, writeRequest, closeRequest} {
		s, n := newSupervisor(nil, &volume{}, Options{FileTimeout: time.Hour}), &kernelInode{}
		handleID := s.volume.files.addHandle(&fileHandle{inode: n, isWriter: true})
		require.Equal(t, fuse.OK, s.serveFile(&fuse.InHeader{}, handleID, kind, func() fuse.Status { return fuse.OK }))
		require.False(t, n.hasAbandonedRequest.Load())
		require.Panics(t, func() { s.serveFile(&fuse.InHeader{}, handleID, kind, func() fuse.Status { panic("injected") }) })
		require.Equal(t, kind != repeatableRequest, n.hasAbandonedRequest.Load())
	}
}
