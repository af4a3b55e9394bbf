package mount

import (
	"strings"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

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
