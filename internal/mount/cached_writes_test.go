package mount

import (
	"log/slog"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/mount/mountpoint"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// counterProgram has each of four processes increment its own byte of one page under a range lock.
const counterProgram = `
import fcntl, os, sys
for offset in range(4):
    if os.fork() == 0:
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        for index in range(250):
            if index % 25 == 0:
                fcntl.lockf(descriptor, fcntl.LOCK_UN)
                fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, offset)
            assert os.pread(descriptor, 1, offset)[0] == index
            os.pwrite(descriptor, bytes([index + 1]), offset)
        sys.exit()
assert [os.wait()[1] for _ in range(4)] == [0] * 4`

func TestHolderReadsItsCachedWritesBesideUnlocks(t *testing.T) {
	if _, err := exec.LookPath("fusermount3"); err != nil || unix.Access("/dev/fuse", unix.R_OK|unix.W_OK) != nil {
		t.Skip("mounting requires fusermount3 and access to /dev/fuse")
	}
	cluster := clienttest.NewCluster()
	t.Cleanup(cluster.Close)
	client := cluster.Dial(t, cowstore.WithResumableWrites())
	client.PutFile("/file", make([]byte, 4))
	root, err := client.Stat(t.Context(), "/")
	require.NoError(t, err)
	options := Options{
		Directory: t.TempDir(), Root: "/", Timeout: time.Minute, FileTimeout: time.Minute,
		Logger: slog.New(slog.DiscardHandler),
	}
	fs := newFileSystem(t.Context(), client.Client, root, options)
	fs.emulatesOldKernel = true
	unmounted, err := startServer(fs, nil, options)
	require.NoError(t, err)
	output, err := exec.CommandContext(t.Context(), "python3", "-c", counterProgram, options.Directory+"/file").
		CombinedOutput()
	require.NoError(t, mountpoint.Detach(options.Directory))
	<-unmounted
	require.NoError(t, err, "%s", output)
}
