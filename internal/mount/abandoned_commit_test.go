package mount

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestAbandonedCommitIsNotSentAfterTheOutage(t *testing.T) {
	testAbandonedCommit(t, protocol.Commit.Descriptor, []byte("2"))
}

func TestAbandonedUploadIsStoredUnderRecoveryName(t *testing.T) {
	testAbandonedCommit(t, protocol.PutBlocks.Descriptor, []byte("2"))
	testAbandonedCommit(t, protocol.PutBlocks.Descriptor, bytes.Repeat([]byte("234"), 3<<20))
}

// testAbandonedCommit abandons a commit while its calls of method are refused.
func testAbandonedCommit(t *testing.T, method *rpc.Descriptor, content []byte) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		header := fuse.InHeader{Caller: fuse.Caller{Pid: uint32(os.Getpid())}}
		_, status := fs.Write(nil, &fuse.WriteIn{InHeader: header, Fh: handleID}, content)
		require.Equal(t, fuse.OK, status)
		n := fs.files.getHandle(handleID).inode
		client.Link.SetInterceptor(method, clienttest.RefuseRequest)
		time.AfterFunc(time.Second, func() {
			n.save.Abandon()
			n.cancelAbandonedCommit()
		})
		time.AfterFunc(2*time.Second, func() { client.Link.SetInterceptor(method, nil) })
		for range 2 {
			require.Equal(t, fuse.EIO, fs.Fsync(nil, &fuse.FsyncIn{InHeader: header, Fh: handleID}))
		}
		client.RequireContent("/file", []byte("1"))
		client.RequireContent("/"+n.save.GetDiversion().Name, content)
	})
}
