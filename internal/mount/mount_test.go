package mount

import (
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

type panickingHandler struct{ fuse.RawFileSystem }

func (panickingHandler) StatFs(cancellation, *fuse.InHeader, *fuse.StatfsOut) fuse.Status {
	panic("injected")
}

func TestPanicInAHandlerIsNotRecovered(t *testing.T) {
	const statfsOpcode = 17
	server := fuse.NewProtocolServer(panickingHandler{fuse.NewDefaultRawFileSystem()},
		newMountOptions(Options{Logger: slog.New(slog.DiscardHandler)}))
	header := fuse.InHeader{Opcode: statfsOpcode, Length: uint32(binary.Size(fuse.InHeader{})), Unique: 1, NodeId: 1}
	request, err := binary.Append(nil, binary.NativeEndian, header)
	require.NoError(t, err)
	reply := [][]byte{make([]byte, binary.Size(fuse.OutHeader{})), make([]byte, binary.Size(fuse.StatfsOut{}))}
	require.PanicsWithValue(t, "injected", func() { server.HandleRequest([][]byte{request}, reply) })
}

func TestRecoveryDirectoryUnderALinkedMountPointIsRefused(t *testing.T) {
	mountPoint, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(mountPoint, link))
	for directory, recoveryDirectory := range map[string]string{mountPoint: link, link: mountPoint} {
		_, err := resolveRecoveryDirectory(Options{Directory: directory, RecoveryDirectory: recoveryDirectory})
		require.ErrorContains(t, err, "under the mount point")
	}
}
