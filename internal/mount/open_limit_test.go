package mount

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func newRequestHeader(nodeID uint64) fuse.InHeader {
	return fuse.InHeader{NodeId: nodeID, Caller: fuse.Caller{Pid: uint32(os.Getpid())}}
}

func createTestFile(fs *fileSystem, parentID uint64, name string) (*fileHandle, fuse.Status) {
	handle, err := fs.createFile(&fuse.CreateIn{InHeader: newRequestHeader(parentID), Flags: syscall.O_WRONLY}, name)
	return handle, fs.convertError(err)
}

func TestOpenFileLimitLosesNoSave(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		const batchSize = 4096
		for first := 0; first < limits.MaxPinsPerLease; first += batchSize {
			client.MustUpdate(func(transaction *cowstore.Transaction) (err error) {
				for index := first; index < first+batchSize && err == nil; index++ {
					err = transaction.Copy("/file", fmt.Sprint("/", index))
				}
				return err
			})
		}
		var readers []*fileHandle
		for index := range limits.MaxPinsPerLease {
			n, err := fs.openHandler.resolver.lookUpChild(fs.inodes.getRoot(), fmt.Sprint(index))
			require.NoError(t, err)
			reader, err := fs.openInode(new(newRequestHeader(n.id)), syscall.O_RDONLY)
			if err != nil {
				require.EqualValues(t, syscall.ENFILE, fs.convertError(err))
				break
			}
			readers = append(readers, reader)
		}
		require.Len(t, readers, maxReservedPinCount-writerPinCount)
		_, status := createTestFile(fs, fuse.FUSE_ROOT_ID, "note")
		require.EqualValues(t, syscall.ENFILE, status)

		_, status = fs.Write(nil, &fuse.WriteIn{InHeader: newRequestHeader(0), Fh: handleID}, []byte("2"))
		require.Equal(t, fuse.OK, status)
		require.Equal(t, fuse.OK, fs.Fsync(nil, &fuse.FsyncIn{InHeader: newRequestHeader(0), Fh: handleID}))
		client.RequireContent("/file", []byte("2"))

		for _, reader := range readers[:writerPinCount] {
			require.NoError(t, fs.publisher.releaseHandle(reader))
		}
		created, status := createTestFile(fs, fuse.FUSE_ROOT_ID, "note")
		require.Equal(t, fuse.OK, status)
		require.NoError(t, fs.publisher.releaseHandle(created))
		client.RequireContent("/note", []byte{})
	})
}

func TestDirectoryRenameRespectsThePathLimitOfNewFiles(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, _ uint64) {
		longName := strings.Repeat("d", limits.MaxNameLength)
		names := strings.Split("top"+strings.Repeat("/"+longName, 15), "/")
		client.PutFile("/"+strings.Join(names, "/")+"/committed", nil)
		parent := fs.inodes.getRoot()
		for _, name := range names {
			var err error
			parent, err = fs.openHandler.resolver.lookUpChild(parent, name)
			require.NoError(t, err)
		}
		created, status := createTestFile(fs, parent.id, longName[:200])
		require.Equal(t, fuse.OK, status)
		fs.files.addHandle(created)
		request := &fuse.RenameIn{InHeader: newRequestHeader(fuse.FUSE_ROOT_ID), Newdir: fuse.FUSE_ROOT_ID}
		require.EqualValues(t, syscall.ENAMETOOLONG, fs.Rename(nil, request, "top", longName[:100]))
		require.Equal(t, fuse.OK, fs.Rename(nil, request, "top", longName[:50]))
		require.NoError(t, fs.publisher.releaseHandle(created))
	})
}

type panickingHandler struct{ fuse.RawFileSystem }

func (panickingHandler) StatFs(cancellation, *fuse.InHeader, *fuse.StatfsOut) fuse.Status {
	panic("injected")
}

func TestPanicInAHandlerIsNotRecovered(t *testing.T) {
	const statfsOpcode = 17
	server := fuse.NewProtocolServer(panickingHandler{fuse.NewDefaultRawFileSystem()},
		newMountOptions(slog.New(slog.DiscardHandler)))
	header := fuse.InHeader{Opcode: statfsOpcode, Length: uint32(binary.Size(fuse.InHeader{})), Unique: 1, NodeId: 1}
	request, err := binary.Append(nil, binary.NativeEndian, header)
	require.NoError(t, err)
	reply := [][]byte{make([]byte, binary.Size(fuse.OutHeader{})), make([]byte, binary.Size(fuse.StatfsOut{}))}
	require.PanicsWithValue(t, "injected", func() { server.HandleRequest([][]byte{request}, reply) })
}
