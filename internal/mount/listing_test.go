package mount

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// addCopies adds pageCount pages of files to the root directory, and returns their names.
func addCopies(client *clienttest.Client, pageCount int) (names []string) {
	for range pageCount {
		client.MustUpdate(func(transaction *cowstore.Transaction) (err error) {
			for index := 0; index < cowstore.MaxPageLength && err == nil; index++ {
				names = append(names, fmt.Sprintf("frame.%06d", len(names)))
				err = transaction.Copy("/file", "/"+names[len(names)-1])
			}
			return err
		})
	}
	return names
}

func readNames(t *testing.T, l *listing, offset int) (names []string) {
	for {
		entries, err := l.readEntries(uint64(offset))
		require.NoError(t, err)
		if len(entries) == 0 {
			return names
		}
		for _, entry := range entries {
			names, offset = append(names, entry.name), int(entry.offset+1)
		}
	}
}

func TestSeekToAnEvictedPageOfAChangedDirectory(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, _ uint64) {
		addCopies(client, maxRetainedPageCount+1)
		l := fs.newListing(fs.inodes.getRoot())
		names, firstPageEnd := readNames(t, l, 0), len(l.pages[0].nameHashes)
		require.Nil(t, l.pages[0].entries)
		removed := []string{names[10], names[200], names[firstPageEnd-1], names[firstPageEnd]}
		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			for _, name := range removed {
				require.NoError(t, transaction.Remove("/"+name))
			}
			for index := range 100 {
				require.NoError(t, transaction.Copy("/file", fmt.Sprint("/added.", index)))
			}
			return nil
		})
		isRemoved := func(name string) bool { return slices.Contains(removed, name) }
		for _, offset := range []int{100, firstPageEnd - 1, 1} {
			expected := slices.DeleteFunc(slices.Clone(names[offset:]), isRemoved)
			require.True(t, slices.Equal(expected, readNames(t, l, offset)), "offset=%d", offset)
		}
	})
}

func TestVersionIndexOmitsARenamedFileOfAnotherPage(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, _ uint64) {
		addCopies(client, 1)
		for _, name := range []string{"/a-deleted", "/a-temporary", "/z-target"} {
			client.PutFile(name, nil)
		}
		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			require.NoError(t, transaction.Remove("/a-deleted"))
			return transaction.Rename("/a-temporary", "/z-target", cowstore.Force())
		})
		index, err := fs.openHandler.resolver.lookUpChild(fs.inodes.getRoot(), versionIndexName)
		require.NoError(t, err)
		names := readNames(t, fs.newListing(index), 0)
		require.Equal(t, []string{".", "..", "a-deleted", "file"}, names[:4])
		require.Equal(t, "z-target", names[len(names)-1])
	})
}

func TestDirectoryRenameAndListingWaitForNoSave(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, _ uint64) {
		client.PutFile("/draft/committed", nil)
		directory, err := fs.openHandler.resolver.lookUpChild(fs.inodes.getRoot(), "draft")
		require.NoError(t, err)
		created, status := createTestFile(fs, directory.id, "scene")
		require.Equal(t, fuse.OK, status)
		content := clienttest.GenerateBlocks(1, 2)
		_, status = fs.Write(nil, &fuse.WriteIn{InHeader: newRequestHeader(0), Fh: fs.files.addHandle(created)}, content)
		require.Equal(t, fuse.OK, status)
		release := client.Link.HoldRequests(protocol.PutBlocks.Descriptor)
		var closer sync.WaitGroup
		closer.Go(func() { assert.NoError(t, fs.publisher.releaseHandle(created)) })
		synctest.Wait()

		require.Equal(t, []string{".", "..", "committed", "scene"}, readNames(t, fs.newListing(directory), 0))
		request := &fuse.RenameIn{InHeader: newRequestHeader(fuse.FUSE_ROOT_ID), Newdir: fuse.FUSE_ROOT_ID}
		require.Equal(t, fuse.OK, fs.Rename(nil, request, "draft", "final"))
		release()
		closer.Wait()
		client.RequireContent("/final/scene", content)
	})
}
