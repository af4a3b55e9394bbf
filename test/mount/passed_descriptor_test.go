package mount_test

import (
	"cmp"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// recipientScript waits for a line before each of its two steps, and acknowledges the first on the socket.
const recipientScript = `
import os, socket
connection = socket.socket(fileno=3)
input(); descriptor = socket.recv_fds(connection, 1, 1)[1][0]; connection.send(b".")
input(); os.write(descriptor, b"new"); os.close(descriptor)`

// The recipient is older than the open, so it cannot have inherited the descriptor.
func testPassedDescriptor(t *testing.T, m *mount) {
	for _, name := range []string{"queued", "received"} {
		m.putContent(name, "old")
		sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		local, remote := os.NewFile(uintptr(sockets[0]), "local"), os.NewFile(uintptr(sockets[1]), "remote")
		recipient := exec.CommandContext(t.Context(), "python3", "-c", recipientScript)
		recipient.ExtraFiles, recipient.Stderr = []*os.File{remote}, t.Output()
		input, err := recipient.StdinPipe()
		require.NoError(t, cmp.Or(err, recipient.Start(), remote.Close()))

		file := m.beginSave(name, "")
		require.NoError(t, unix.Sendmsg(sockets[0], []byte{0}, unix.UnixRights(int(file.Fd())), nil, 0))
		if name == "received" {
			_, writeError := input.Write([]byte("\n"))
			_, err = local.Read(make([]byte, 1))
			require.NoError(t, cmp.Or(writeError, err))
		}
		require.NoError(t, file.Close())
		require.Equal(t, "old", m.getContent(name))

		_, err = input.Write([]byte("\n\n"))
		require.NoError(t, cmp.Or(err, recipient.Wait(), local.Close()))
		require.Equal(t, "new", m.getContent(name))
		require.Equal(t, 2, m.countVersions(name))
	}
}
