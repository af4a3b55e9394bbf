//go:build !race

// These tests are sequential, and the race detector would make them take minutes.

package mount

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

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

func TestListingFetchesEachPageWhenItIsReached(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, _ uint64) {
		expected := slices.Concat([]string{".", "..", "file"}, addCopies(client, maxRetainedPageCount+2), []string{"a-new"})
		created, status := createTestFile(fs, fuse.FUSE_ROOT_ID, "a-new")
		require.Equal(t, fuse.OK, status)
		l := fs.newListing(fs.inodes.getRoot())
		client.Link.TakeCallCounts()
		firstPage, err := l.readEntries(0)
		require.NoError(t, err)
		require.Equal(t, 1, client.Link.TakeCallCounts()[protocol.ListDirectory.Name])

		client.Link.SetInterceptor(protocol.ListDirectory.Descriptor, clienttest.RefuseRequest)
		_, err = l.readEntries(uint64(len(firstPage)))
		require.Error(t, err)
		client.Link.SetInterceptor(protocol.ListDirectory.Descriptor, nil)
		// The commit puts the name on a page that has been read.
		require.NoError(t, fs.publisher.releaseHandle(created))
		require.Equal(t, expected, readNames(t, l, 0))
		retained := slices.DeleteFunc(slices.Clone(l.pages), func(page listingPage) bool { return page.entries == nil })
		require.Len(t, retained, maxRetainedPageCount)

		for _, offset := range []int{len(expected) - 2, len(firstPage) + 1} {
			require.Equal(t, expected[offset:], readNames(t, l, offset))
		}
	})
}
